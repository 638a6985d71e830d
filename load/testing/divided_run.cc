#include "load/testing/divided_run.h"

#include <barrier>
#include <map>
#include <thread>

namespace shardnat::load {
namespace {

using Mailboxes = std::vector<std::vector<std::string>>;  // By sender and recipient.

class ThreadPart final : public PartGroup {
 public:
  ThreadPart(size_t index, Mailboxes& mailboxes, std::barrier<>& barrier)
      : index_(index), mailboxes_(mailboxes), barrier_(barrier) {}

  size_t GetIndex() const override { return index_; }
  size_t GetCount() const override { return mailboxes_.size(); }
  std::vector<std::string> ExchangeMessages(std::vector<std::string> messages) override {
    mailboxes_[index_] = messages;
    barrier_.arrive_and_wait();
    for (size_t sender = 0; sender < GetCount(); ++sender)
      messages[sender] = std::move(mailboxes_[sender][index_]);
    barrier_.arrive_and_wait();
    return messages;
  }

 private:
  const size_t index_;
  Mailboxes& mailboxes_;
  std::barrier<>& barrier_;
};

template <typename Row>
void KeepRowsOfFlows(const std::map<FlowIndex, FlowIndex>& new_indexes, std::deque<Row>& table) {
  std::erase_if(table, [&](const Row& row) { return !new_indexes.contains(row.flow); });
  for (Row& row : table) row.flow = new_indexes.at(row.flow);
}

}  // namespace

void RunPartsInThreads(size_t part_count, const std::function<void(PartGroup&)>& task) {
  Mailboxes mailboxes(part_count);
  std::barrier barrier(static_cast<ptrdiff_t>(part_count));
  std::vector<std::jthread> threads;
  threads.reserve(part_count);
  for (size_t index = 0; index < part_count; ++index) {
    threads.emplace_back([&, index] {
      ThreadPart part(index, mailboxes, barrier);
      task(part);
    });
  }
}

RunRecord SelectPartRecord(const RunRecord& record, size_t part_index, size_t part_count,
                           const std::function<size_t(FlowIndex)>& select_number) {
  RunRecord part = part_index + 1 == part_count ? record : RunRecord();
  part.flows.clear();
  part.generator_flows.clear();
  std::map<FlowIndex, FlowIndex> new_indexes;
  for (FlowIndex index = 0; index < record.flows.size(); ++index) {
    if (select_number(index) % part_count != part_index) continue;
    new_indexes[index] = part.flows.size();
    part.flows.push_back(record.flows[index]);
  }
  KeepRowsOfFlows(new_indexes, part.lost_packets = record.lost_packets);
  KeepRowsOfFlows(new_indexes, part.stray_packets = record.stray_packets);
  KeepRowsOfFlows(new_indexes, part.probe_gaps = record.probe_gaps);
  part.server_errors = record.server_errors;
  return part;
}

}  // namespace shardnat::load
