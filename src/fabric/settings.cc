#include "fabric/settings.h"

#include <utility>

#include "base/status.h"
#include "fabric/tables.h"
#include "tunnel/keys.h"

namespace shardnat::fabric {

absl::Status ValidateSettings(const Settings& settings) {
  constexpr size_t kMinRingBytes = 2 * sizeof(CopyChunk);
  constexpr size_t kMaxRingBytes = kMaxRingChunkCount * sizeof(CopyChunk);
  if (settings.probe_interval < 100us || settings.probe_interval > 100ms) {
    return MakeInvalidArgument("fast_path.probe_interval is {}, expected 100us to 100ms",
                               FormatDuration(settings.probe_interval));
  }
  if (settings.probe_miss_count < 1 ||
      std::cmp_greater_equal(settings.probe_miss_count, tunnel::kReportedRoundCount)) {
    return MakeInvalidArgument("fast_path.probe_miss_count is {}, expected 1 to {}",
                               settings.probe_miss_count, tunnel::kReportedRoundCount - 1);
  }
  if (settings.copy_ring_bytes < kMinRingBytes || settings.copy_ring_bytes > kMaxRingBytes) {
    return MakeInvalidArgument("fast_path.copy_ring_bytes is {}, expected {} to {}",
                               settings.copy_ring_bytes, kMinRingBytes, kMaxRingBytes);
  }
  RETURN_IF_ERROR(wire::ValidateKeyRing(settings.cluster_keys));
  RETURN_IF_ERROR(tunnel::DeriveClusterKeys(settings.cluster_keys).status());
  return wire::ValidateLinkSettings(settings.link);
}

}  // namespace shardnat::fabric
