#pragma once

#include <optional>

#include "operations/operator_client.h"
#include "tunnel/attachment_token.h"

namespace shardnat::operations {

// The record of `token`, without a write time.
store::VmRecord MakeVmRecord(const tunnel::AttachmentToken& token);

// Reads and writes the VMs' records in etcd for one command. A VM works without its record, so a
// failure does not end the command: it is kept for GetError(), and later calls do nothing.
class VmRecorder {
 public:
  explicit VmRecorder(OperatorClient& client) : client_(client) {}

  std::optional<store::VmRecord> ReadRecord(VmId vm);
  // The records of all VMs.
  store::VmTable ReadTable();
  // Keeps store::VmRecord::is_retained if the VM's record has it.
  void RecordAttachment(const tunnel::AttachmentToken& token, bool is_retained = false);
  // Ends the VM's sessions, unless its record has a greater move counter than `attachment`.
  // See store::VmRecord::is_retained.
  void RecordDetach(const wire::Attachment& attachment, bool is_retained);

  const absl::Status& GetError() const { return error_; }

 private:
  absl::Status WriteRecord(store::VmRecord record);

  OperatorClient& client_;
  absl::Status error_;
};

}  // namespace shardnat::operations
