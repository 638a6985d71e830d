#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/node_core.h"

namespace shardnat::wire {

// Connects NodeCores in memory, on a simulated clock. A core is identified by its primary endpoint,
// whose port is even.
class TestNetwork : public EventSink {
 public:
  struct Transmission {
    Endpoint source;
    Endpoint destination;
    std::vector<uint8_t> bytes;
    Duration delay = 50us;
  };
  // May modify the transmission. Returns false to drop it.
  using Filter = std::function<bool(Transmission&)>;

  DatagramSender& GetSender(Endpoint core);
  // Null disconnects the previous core silently, as a crash does.
  void SetCore(Endpoint endpoint, NodeCore* core);
  // A paused core is not called, and its datagrams wait.
  void SetPaused(Endpoint core, bool is_paused) { nodes_.at(core).is_paused = is_paused; }
  void SetInputState(Endpoint core, InputState state) { nodes_.at(core).input_state = state; }
  void CutOneWay(Endpoint source, Endpoint destination) { cuts_.emplace(source, destination); }
  void HealCuts() { cuts_.clear(); }
  void SetFilter(Filter filter) { filter_ = std::move(filter); }
  // By default each datagram has its own call of NodeCore::Receive().
  void SetMaxBatchSize(size_t size) { max_batch_size_ = size; }
  // Bypasses the cuts and the filter.
  void InjectDatagram(const Transmission& transmission);

  void RunFor(Duration duration);
  // Advances the clock without running any core.
  void SkipTime(Duration duration) { now_ += duration; }
  Time GetTime() const { return now_; }
  size_t GetTrainCount() const { return train_count_; }

  void ReportEvent(Event /*event*/) override {}

 private:
  struct Node : DatagramSender {
    void Send(std::span<const DatagramTrain> trains) override;

    TestNetwork* network = nullptr;
    Endpoint endpoint;
    NodeCore* core = nullptr;
    Time deadline;
    bool is_paused = false;
    InputState input_state = InputState::kDrained;
    std::multimap<Time, Transmission> inbox;  // By arrival time.
  };

  void RunNode(Node& node);

  Time now_{1000s};
  std::map<Endpoint, Node> nodes_;
  std::set<std::pair<Endpoint, Endpoint>> cuts_;
  Filter filter_;
  size_t max_batch_size_ = 1;
  size_t train_count_ = 0;
};

}  // namespace shardnat::wire
