#pragma once

#include <span>

#include "absl/functional/function_ref.h"
#include "shard/vm_directory.h"

namespace shardnat::slice {
class Slice;
}  // namespace shardnat::slice

namespace shardnat::shard {

// Overlaps the cache misses of a batch of untrusted `datagrams`, which the worker handles next.
// `find_slice` returns null if the slice is not hosted.
void PrefetchDatagrams(std::span<const Bytes> datagrams, const VmDirectory& vms,
                       absl::FunctionRef<const slice::Slice*(SliceId)> find_slice);

}  // namespace shardnat::shard
