#pragma once

// Aborts the process if an internal invariant is false, in every build type. A crash costs one
// failover, whereas a corrupt table can misdeliver packets. Never use it to validate input.
#define SHARDNAT_CHECK(condition)                    \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::shardnat::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

namespace shardnat {

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace shardnat
