#include "slice/unverified_refusals.h"

#include "slice/slice_context.h"

namespace shardnat::slice {
namespace {

// 10 MiB in each queue: 3 million refusals per second that wait 80 ms, or 260,000 that wait 1 s.
constexpr size_t kMaxEntryCount = 262'144;
constexpr int kMaxEntriesPerPoll = 1024;

}  // namespace

void UnverifiedRefusals::AddPacket(const TransitPacket& packet, Refusal refusal, Drop drop) {
  const Entry entry{packet.GetFlow(), refusal, drop, packet.GetDirectOrigin(), packet.arrival_time};
  std::deque<Entry>& entries =
      entry.origin.router == wire::kNoRouterWorker ? indirect_entries_ : direct_entries_;
  if (!TryCountEntry(entry, entries.size() < kMaxEntryCount)) entries.push_back(entry);
}

Time UnverifiedRefusals::Poll(Time now) {
  int budget = kMaxEntriesPerPoll;
  for (std::deque<Entry>* entries : {&indirect_entries_, &direct_entries_}) {
    while (!entries->empty() && TryCountEntry(entries->front(), /*may_wait=*/true)) {
      entries->pop_front();
      if (--budget == 0) return now;
    }
  }
  return kNever;
}

bool UnverifiedRefusals::TryCountEntry(const Entry& entry, bool may_wait) {
  const wire::CopyStatus status = context_.output.GetCopyStatus(entry.origin, entry.arrival_time);
  if (status == wire::CopyStatus::kNotYetKnown && may_wait) return false;
  if (status == wire::CopyStatus::kUnique) {
    context_.CountRefusal(entry.flow, entry.refusal);
  } else {
    context_.drops.Add(entry.drop);
  }
  return true;
}

}  // namespace shardnat::slice
