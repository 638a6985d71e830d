#include "bench/generator/population.h"

namespace shardnat::bench {
namespace {

constexpr uint32_t kTcpFlowPercent = 54;
constexpr uint32_t kServersPerLane = 4000;
constexpr uint32_t kFirstInsidePort = 1024;
constexpr uint32_t kInsidePortCount = 64'000;
constexpr uint32_t kFirstServerPort = 443;

// The fractional parts of the square roots of 2, 3 and 5. Their multiples are jointly uniform.
constexpr uint32_t kVmStride = 0x6a09e667;
constexpr uint32_t kServerStride = 0xbb67ae85;
constexpr uint32_t kProtocolStride = 0x3c6ef373;

}  // namespace

Population::Population(uint32_t lane_count, uint32_t host_count)
    : lane_count_(lane_count),
      host_count_(host_count),
      vms_(host_count / lane_count * kVmsPerHost),
      servers_(kServersPerLane) {}

Flow Population::GetFlow(uint32_t id) const {
  const uint32_t lane = id % lane_count_;
  const uint32_t lane_host_count = host_count_ / lane_count_;
  const uint32_t vm_rank = vms_.GetRank(id * kVmStride);
  const uint32_t host_index = vm_rank % lane_host_count * lane_count_ + lane;
  const uint32_t vm_index = host_index * kVmsPerHost + vm_rank / lane_host_count;
  const bool is_tcp = id * kProtocolStride < UINT32_MAX / 100 * kTcpFlowPercent;
  return {.id = id,
          .vm_index = vm_index,
          .protocol = is_tcp ? packet::Protocol::kTcp : packet::Protocol::kUdp,
          .inside = {GetVmAddress(vm_index),
                     static_cast<uint16_t>(kFirstInsidePort + id % kInsidePortCount)},
          .remote = {{GetServerPrefix(lane).base.value + 1 + servers_.GetRank(id * kServerStride)},
                     static_cast<uint16_t>(kFirstServerPort + id / kInsidePortCount)}};
}

}  // namespace shardnat::bench
