#include "cluster/cluster_options.h"

#include <bit>

#include "base/status.h"

namespace shardnat::cluster {
namespace {

constexpr int kMaxShardCount = 256;
constexpr int kMaxHostCount = 250;
constexpr int kMaxRouterCount = 32;
constexpr int kMaxVmCount = 2000;
constexpr int kMaxAddressesPerShard = 256;
constexpr int kMaxWorkerCount = 16;
constexpr int kMinUnderlayMtu = 1500;
constexpr int kMaxUnderlayMtu = 65'535;

absl::Status CheckRange(std::string_view name, int value, int minimum, int maximum) {
  if (value >= minimum && value <= maximum) return absl::OkStatus();
  return MakeInvalidArgument("{} is {}, but must be between {} and {}", name, value, minimum,
                             maximum);
}

}  // namespace

absl::Status ValidateClusterOptions(const ClusterOptions& options) {
  if (options.shard_count == 1) {
    return MakeInvalidArgument("a cluster needs at least 2 shards, because each needs a buddy");
  }
  RETURN_IF_ERROR(CheckRange("the shard count", options.shard_count, 2, kMaxShardCount));
  RETURN_IF_ERROR(CheckRange("the host count", options.host_count, 0, kMaxHostCount));
  RETURN_IF_ERROR(CheckRange("the router count", options.router_count, 1, kMaxRouterCount));
  RETURN_IF_ERROR(CheckRange("the tenant count", options.tenant_count, 0,
                             kMaxVmCount / std::max(options.host_count, 1)));
  RETURN_IF_ERROR(CheckRange("the number of addresses per shard", options.addresses_per_shard, 1,
                             kMaxAddressesPerShard));
  RETURN_IF_ERROR(
      CheckRange("the shard worker count", options.shard_worker_count, 1, kMaxWorkerCount));
  RETURN_IF_ERROR(
      CheckRange("the failure domain count", options.failure_domain_count, 0, kMaxShardCount));
  RETURN_IF_ERROR(
      CheckRange("the underlay MTU", options.underlay_mtu, kMinUnderlayMtu, kMaxUnderlayMtu));
  if (!std::has_single_bit(static_cast<unsigned>(options.addresses_per_shard))) {
    return MakeInvalidArgument(
        "the number of addresses per shard is {}, but must be a power of two",
        options.addresses_per_shard);
  }
  const int member_count = options.etcd_member_count;
  if (member_count != 1 && member_count != 3 && member_count != 5) {
    return MakeInvalidArgument("the etcd member count is {}, but must be 1, 3 or 5", member_count);
  }
  return absl::OkStatus();
}

Ipv4Prefix GetShardPrefix(const ClusterOptions& options, ShardId shard) {
  static_assert(kMaxShardCount * kMaxAddressesPerShard <= kPublicPrefix.GetAddressCount());
  const auto address_count = static_cast<uint32_t>(options.addresses_per_shard);
  return {{kPublicPrefix.base.value + ToNumber(shard) * address_count},
          static_cast<uint8_t>(32 - std::countr_zero(address_count))};
}

}  // namespace shardnat::cluster
