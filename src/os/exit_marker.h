#pragma once

#include <pthread.h>

#include <cstdint>
#include <span>

namespace shardnat::os {

// Makes the kernel set FUTEX_OWNER_DIED in the first word of some shared memory if the constructing
// thread ends before the destructor, as in a crash. The kernel does so before it frees the
// process's memory, which can take much longer. The memory holds a locked, robust mutex.
class ExitMarker {
 public:
  // `memory` is 8-byte aligned, has room for a pthread_mutex_t, and outlives the object.
  explicit ExitMarker(std::span<uint32_t> memory);
  // Only on the constructing thread.
  ~ExitMarker() { pthread_mutex_unlock(mutex_); }
  ExitMarker(const ExitMarker&) = delete;
  ExitMarker& operator=(const ExitMarker&) = delete;

 private:
  pthread_mutex_t* mutex_;
};

}  // namespace shardnat::os
