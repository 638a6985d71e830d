#include "bpf/attachment.h"

#include "base/status.h"
#include "io/network_interface.h"
#include "tunnel/shared_memory.h"

namespace shardnat::bpf {

Attachment::Attachment(const Object& object, const std::string& underlay_name,
                       const std::string& uplink_name, uint32_t& uplink_index)
    : object_(object),
      underlay_name_(underlay_name),
      interface_names_{underlay_name},
      uplink_index_(uplink_index) {
  if (!uplink_name.empty()) interface_names_.insert(uplink_name);
}

absl::Status Attachment::Attach() {
  for (const std::string& name : interface_names_) RETURN_IF_ERROR(AttachTo(name));
  return absl::OkStatus();
}

absl::Status Attachment::AttachTo(const std::string& name) {
  if (name != underlay_name_) {
    ASSIGN_OR_RETURN(const auto uplink, io::NetworkInterface::Open(name));
    ASSIGN_OR_RETURN(const uint32_t index, uplink.GetIndex());
    tunnel::StoreShared(uplink_index_, index);
  }
  return object_.AttachTo(name);
}

void Attachment::Restore() {
  absl::Status status;
  for (const std::string& name : interface_names_) status.Update(RestoreInterface(name));
  const std::lock_guard lock(mutex_);
  status_ = status;
}

absl::Status Attachment::RestoreInterface(const std::string& name) {
  ASSIGN_OR_RETURN(const uint32_t attached_id, GetAttachedProgramId(name));
  if (attached_id == 0) return AttachTo(name);
  ASSIGN_OR_RETURN(const uint32_t own_id, object_.GetProgramId());
  if (attached_id == own_id) return absl::OkStatus();
  // Replacing it could make two processes replace each other's programs without end.
  return MakeFailedPrecondition("another XDP program, with id {}, has replaced that on {}",
                                attached_id, name);
}

absl::Status Attachment::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

}  // namespace shardnat::bpf
