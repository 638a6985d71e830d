#include "server/saved_map.h"

#include "base/status.h"
#include "placement/map_codec.h"

namespace shardnat::server {

absl::StatusOr<placement::MapPointer> SavedMap::Load() const {
  const absl::StatusOr<std::string> encoding = os::ReadFile(file_.GetPath());
  if (absl::IsNotFound(encoding.status())) return nullptr;
  RETURN_IF_ERROR(encoding.status());
  absl::StatusOr<placement::MapPointer> map = placement::DecodeMap(*encoding);
  if (map.ok()) return map;
  return MakeInvalidArgument("{}: {}", file_.GetPath().native(),
                             std::string(map.status().message()));
}

absl::Status SavedMap::SaveIfChanged() {
  const placement::MapPointer map = unsaved_map_.exchange(nullptr);
  if (map == nullptr || file_.GetPath().empty()) return absl::OkStatus();
  return file_.Write(placement::EncodeMap(*map, placement::MapDetail::kHomesOnly));
}

}  // namespace shardnat::server
