#pragma once

#include <functional>
#include <optional>

#include "etcd/key_transaction.h"
#include "operations/operator_client.h"
#include "tunnel/attachment_token.h"

namespace shardnat::operations {

// The record of `token`, without a write time.
store::VmRecord MakeVmRecord(const tunnel::AttachmentToken& token);
wire::Attachment ToAttachment(const store::VmRecord& record);
// Whether `attachment` is the destination of the pending move of `record`.
bool IsPendingMove(const store::VmRecord& record, const wire::Attachment& attachment);

// Returns null unless `host` has registered through the API, and has been deleted. A deletion looks
// for VMs after its write, so it sees every record whose transaction has found no deleted host.
const store::HostRecord* ReadDeletedHost(OperatorClient& client, etcd::KeyReader& reader,
                                         HostId host);

// Reads and writes the VMs' records in etcd for one command. A VM works without its record, so a
// failure does not end the command: it is kept for GetError(), and later calls do nothing.
class VmRecorder {
 public:
  explicit VmRecorder(OperatorClient& client, Duration timeout = 5s)
      : client_(client), timeout_(timeout) {}

  // Makes it a failure that etcd has lost records which the shards have yet to write back.
  void CheckForLostData() { error_.Update(client_.ReadCheckedState().status()); }

  std::optional<store::VmRecord> ReadRecord(VmId vm);
  // The records of all VMs.
  store::VmTable ReadTable();
  // Makes `next` the VM's pending move, before any host has it, so that later commands can finish
  // or supersede it. Returns `next`, with a greater move counter if an earlier pending move needs
  // that.
  wire::Attachment RecordPendingMove(const wire::Attachment& next);
  // For a pending move that its host has refused.
  void CancelPendingMove(const wire::Attachment& next);
  // These return the VM's record after the call, or nullopt after an error.
  // Writes nothing if the record supersedes `token`, or is a detach of the attachment `replaced`.
  // Keeps store::VmRecord::is_retained if the VM's record has it.
  std::optional<store::VmRecord> RecordAttachment(const tunnel::AttachmentToken& token,
                                                  bool is_retained = false,
                                                  const wire::Attachment* replaced = nullptr);
  // Ends the VM's sessions, unless it has an attachment with a greater move counter than
  // `attachment`. It also ends a pending move. See store::VmRecord::is_retained.
  std::optional<store::VmRecord> RecordDetach(const wire::Attachment& attachment, bool is_retained);

  const absl::Status& GetError() const { return error_; }

 private:
  // Takes the VM's record or null, and returns its replacement, if any.
  using RecordUpdater = std::function<std::optional<store::VmRecord>(const store::VmRecord*)>;

  // Applies `update` atomically, and returns the VM's record after that.
  std::optional<store::VmRecord> UpdateRecord(VmId vm, const RecordUpdater& update);

  OperatorClient& client_;
  const Duration timeout_;
  absl::Status error_;
  store::VmRecord before_pending_move_;  // The record that RecordPendingMove() has replaced.
};

}  // namespace shardnat::operations
