#include "os/exit_marker.h"

#include <cstddef>

#include "base/check.h"

namespace shardnat::os {

static_assert(offsetof(pthread_mutex_t, __data.__lock) == 0);

ExitMarker::ExitMarker(std::span<uint32_t> memory)
    : mutex_(reinterpret_cast<pthread_mutex_t*>(memory.data())) {
  SHARDNAT_CHECK(memory.size_bytes() >= sizeof(pthread_mutex_t));
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  SHARDNAT_CHECK(pthread_mutex_init(mutex_, &attributes) == 0 && pthread_mutex_lock(mutex_) == 0);
}

}  // namespace shardnat::os
