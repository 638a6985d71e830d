#include "slice/fast_slice.h"

#include "base/concatenate.h"
#include "fastpath/ip_id.h"
#include "slice/replicated_table.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

struct MessageHeader {
  SliceId slice{};
  uint16_t is_report = 0;
};

}  // namespace

void FastSlice::PrepareChange(ReplicatedTable& table, bool is_owner) {
  PublishLeaseEnd(Time::min());
  SaveCommitTime(nat::kUnknownCommitTime);
  header_.table.Store(table.holds_slice() ? table.sessions().table_id() : 0);
  if (!table.IsPartial()) table.sessions().ReserveCapacity(0);
  if (std::exchange(table_, &table) != &table) {
    slice_writer_.ActivateTable(table.sessions().table_id(), /*is_complete=*/false);
  }
  if (activity_puller_) activity_puller_->AbandonLastReport();
  activity_puller_.reset();
  if (is_owner) activity_puller_.emplace(table.nat());
}

uint32_t FastSlice::GetSessionCount() const {
  return table_ == nullptr ? 0 : table_->sessions().GetSessionCount();
}

void FastSlice::RecordCommitTimes(Time now) {
  nat::SessionPublisher& publisher = table_->sessions().publisher();
  publisher.RecordCommitTimes(now, /*can_translate=*/activity_puller_ || now < lease_end_time_);
  slice_writer_.SetTableCommitTime(publisher.table_commit_time_ns());
  SaveCommitTime(publisher.table_commit_time_ns());
}

void FastSlice::SaveCommitTime(uint64_t time_ns) {
  if (std::exchange(saved_commit_time_ns_, time_ns) == time_ns) return;
  header_.commit_time.Store(time_ns >> nat::SliceHeader::kTimeShift);
}

uint16_t FastSlice::AllocateIpId(Ipv4Address public_address, Ipv4Address remote_address) const {
  return fastpath::AllocateIpId(tables_.shard(), public_address, remote_address, ip_id_parity_);
}

void FastSlice::SetLease(Time end_time, bool ip_id_parity) {
  ip_id_parity_ = ip_id_parity;
  slice_writer_.SetIpIdParity(ip_id_parity);
  slice_writer_.SetComplete(!table_->IsPartial() && !table_->closure().NeedsUnmatchedPackets());
  PublishLeaseEnd(end_time);
}

void FastSlice::PublishLeaseEnd(Time end_time) {
  if (std::exchange(lease_end_time_, end_time) == end_time) return;
  header_.lease_end.Store(fastpath::ToNanoseconds(end_time) >> nat::SliceHeader::kTimeShift);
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
    const nat::TableId table_id = previous_table_->sessions().table_id();
    // The owner may take a retired table's report for this replica's last, which is wrong if the
    // current table can translate. A report of another table makes it assume unseen packets.
    const bool is_current_empty = table_->sessions().GetSessionCount() == 0;
    is_retired = request.table == 0 ? request.finished_table != table_id
                                    : request.table == table_id && is_current_empty;
  }
  const ReplicatedTable& table = is_retired ? *previous_table_ : *table_;
  return AnswerActivityRequest(
      now, request,
      {table.sessions(), slice_writer_.GetLastPacketTime(now).value_or(Time::min()), is_retired});
}

Time FastSlice::Poll(Time now, std::optional<store::ReplicaId> buddy, MessageSender send_request) {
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
