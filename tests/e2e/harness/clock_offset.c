// For LD_PRELOAD. Adds the seconds in the file $CLOCK_OFFSET_PATH to CLOCK_REALTIME.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*read_clock)(clockid_t, struct timespec*);
static const volatile int64_t* offset_s;

__attribute__((constructor)) static void MapOffset(void) {
  const int file = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
  offset_s = mmap(NULL, sizeof(*offset_s), PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (read_clock == NULL) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, time);
  if (clock == CLOCK_REALTIME && offset_s != NULL) time->tv_sec += *offset_s;
  return result;
}
