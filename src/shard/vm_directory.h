#pragma once

#include <functional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "fastpath/tables.h"
#include "store/vm_records.h"

namespace shardnat::shard {

// Where one worker delivers to each VM: to the attachment with the greatest move counter, whether
// it is from the store or from an authentic datagram. So no packet waits for the store.
class VmDirectory {
 public:
  // Called after Locate() has changed for `vm`.
  using ChangeHandler = std::function<void(VmId vm)>;

  explicit VmDirectory(ChangeHandler handle_change) : handle_change_(std::move(handle_change)) {}

  // May change any location, without a call of the handler.
  void SetKeys(std::vector<tunnel::ClusterKey> keys) { keys_ = std::move(keys); }
  const std::vector<tunnel::ClusterKey>& keys() const { return keys_; }
  void SetRecords(const store::VmTable& records);

  // Not `is_known` unless the attachment's cluster key is one of keys().
  fastpath::VmLocation MakeLocation(const tunnel::AttachmentId& attachment,
                                    Ipv4Address inside_address) const;
  fastpath::VmLocation Locate(VmId vm) const;
  // Whether the VM's location is one that the store lacks, so that other shards may not have it.
  bool IsAheadOfStore(VmId vm) const { return observed_.contains(vm); }

  // Takes the sender of an authentic datagram. Returns false if another attachment supersedes it.
  bool Observe(const fastpath::VmLocation& sender);

 private:
  fastpath::VmLocation LocateInStore(VmId vm) const;

  ChangeHandler handle_change_;
  std::vector<tunnel::ClusterKey> keys_;
  store::VmTable records_;
  absl::flat_hash_map<VmId, fastpath::VmLocation> observed_;
};

}  // namespace shardnat::shard
