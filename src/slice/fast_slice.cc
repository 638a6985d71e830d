#include "slice/fast_slice.h"

#include "base/concatenate.h"
#include "fastpath/ip_id.h"
#include "slice/replicated_table.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

constexpr Duration kRecheckInterval = 1s;

struct MessageHeader {
  SliceId slice{};
  uint16_t is_report = 0;
};

}  // namespace

void FastSlice::PrepareChange(ReplicatedTable& table, bool is_owner) {
  lease_end_time_ = Time::min();
  slice_writer_.SetLeaseEnd(lease_end_time_);
  if (std::exchange(table_, &table) != &table) table.fast_table().Activate();
  if (activity_puller_) activity_puller_->AbandonLastReport();
  activity_puller_.reset();
  if (is_owner) activity_puller_.emplace(table.nat());
}

uint16_t FastSlice::AllocateIpId(Ipv4Address public_address, Ipv4Address remote_address) const {
  return fastpath::AllocateIpId(tables_.shard(), public_address, remote_address, ip_id_parity_);
}

void FastSlice::SetLease(Time end_time, bool ip_id_parity) {
  lease_end_time_ = end_time;
  ip_id_parity_ = ip_id_parity;
  slice_writer_.SetIpIdParity(ip_id_parity);
  table_->fast_table().PublishCompleteness(table_->closure().IsWithholdingPorts());
  slice_writer_.SetLeaseEnd(end_time);
}

bool FastSlice::HandleMessage(Time now, store::ReplicaId sender, Bytes message,
                              MessageSender reply) {
  const auto header = wire::DecodeRecord<MessageHeader>(message);
  if (!header) return false;
  const Bytes body = message.subspan(sizeof(*header));
  if (header->is_report != 0)
    return !activity_puller_ || activity_puller_->HandleReport(now, sender, body);
  const auto request = wire::DecodeRecord<ActivityRequest>(body);
  if (!request) return false;
  reply(BuildMessage(/*is_report=*/true, AnswerRequest(now, *request)));
  return true;
}

std::vector<uint8_t> FastSlice::AnswerRequest(Time now, const ActivityRequest& request) const {
  bool is_retired = false;
  if (previous_table_ != nullptr) {
    const fastpath::TableGeneration generation = previous_table_->fast_table().generation();
    // The owner may take a retired table's report for this replica's last, which is wrong if the
    // current table can translate. A report of another generation makes it assume unseen packets.
    const bool is_current_empty = table_->sessions().GetSessionCount() == 0;
    is_retired = request.generation == 0 ? request.finished_generation != generation
                                         : request.generation == generation && is_current_empty;
  }
  const ReplicatedTable& table = is_retired ? *previous_table_ : *table_;
  return AnswerActivityRequest(
      now, request,
      {table.sessions(), table.fast_table(),
       slice_writer_.GetLastPacketTime(now).value_or(Time::min()), is_retired});
}

void FastSlice::RecheckWorkerSessions(Time now) {
  if (now < next_recheck_time_) return;
  next_recheck_time_ = now + kRecheckInterval;
  table_->fast_table().RestartMissingSessionScan();
}

bool FastSlice::InstallSomeMissingSessions() {
  constexpr int kStepSize = 256;
  nat::SessionTable& sessions = table_->sessions();
  for (int count = 0; count < kStepSize; ++count) {
    const std::optional<nat::SessionId> id = table_->fast_table().FindNextMissingSession();
    if (!id) return false;
    sessions.MirrorSession(*sessions.GetSession(*id));
  }
  return true;
}

Time FastSlice::Poll(Time now, std::optional<store::ReplicaId> buddy, MessageSender send_request) {
  RecheckWorkerSessions(now);
  const Time deadline = PollActivity(now, buddy, send_request);
  return InstallSomeMissingSessions() ? now : deadline;
}

Time FastSlice::PollActivity(Time now, std::optional<store::ReplicaId> buddy,
                             MessageSender send_request) {
  if (!activity_puller_ || !buddy) return kNever;
  if (const std::optional<ActivityRequest> request = activity_puller_->TakeRequest(now, *buddy)) {
    send_request(BuildMessage(/*is_report=*/false, wire::EncodeRecord(*request)));
  }
  return activity_puller_->GetDeadline();
}

std::optional<SliceId> FastSlice::ParseSliceId(Bytes message) {
  const auto header = wire::DecodeRecord<MessageHeader>(message);
  return header ? std::optional(header->slice) : std::nullopt;
}

std::vector<uint8_t> FastSlice::BuildMessage(bool is_report, Bytes body) const {
  return ConcatenateBytes(wire::EncodeRecord(MessageHeader{id_, is_report}), body);
}

}  // namespace shardnat::slice
