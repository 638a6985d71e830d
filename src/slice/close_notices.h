#pragma once

// An owner's side of tunnel/close_notice.h.

#include <deque>
#include <optional>
#include <vector>

#include "packet/responses.h"
#include "slice/replicated_table.h"
#include "tunnel/close_notice.h"

namespace shardnat::slice {

// Bounds their memory. Hosts repeat the excess.
inline constexpr size_t kMaxUnackedCloseNoticeCount = 4096;

// A notice whose session is not on the first slice continues as a packet of its flow, so that the
// rules of lookups and referrals apply to it. Returns nullopt for any other packet.
std::optional<tunnel::CloseNotice> ReadCloseNotice(const TransitPacket& packet);

// Ends sessions at their hosts' notices, and acks each notice once its outcome is committed.
class CloseNotices {
 public:
  using LookupStarter = absl::FunctionRef<void(TransitPacket&)>;

  CloseNotices(SliceContext& context, ReplicatedTable& table, replication::Log& log)
      : context_(context), table_(table), log_(log) {}

  // `message` is a tunnel::AttachmentMessage and that VM's notices. Returns false if it is
  // malformed.
  bool HandleMessage(Time now, Bytes message, LookupStarter start_lookup);
  // `session` is the flow's. It is null if a lookup has concluded that no slice has one.
  void ApplyNotice(Time now, VmId vm, const tunnel::CloseNotice& notice, nat::Session* session);
  // Sends a bounded number of the acks whose barriers are committed. Returns whether more remain.
  bool SendAcks(replication::LogIndex commit_index);

 private:
  struct UnsentAck {
    replication::LogIndex barrier = 0;
    tunnel::CloseAck ack;
  };

  void StartNotices(Time now, const tunnel::AttachmentMessage& sender,
                    std::span<const tunnel::CloseNotice> notices, LookupStarter start_lookup);
  bool CanApplyNotice() const {
    return log_.HasBuddy() && unsent_acks_.size() < kMaxUnackedCloseNoticeCount;
  }

  SliceContext& context_;
  ReplicatedTable& table_;
  replication::Log& log_;
  std::deque<UnsentAck> unsent_acks_;
  std::vector<tunnel::CloseAck> ack_buffer_;
};

}  // namespace shardnat::slice
