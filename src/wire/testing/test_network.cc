#include "wire/testing/test_network.h"

#include <algorithm>

namespace shardnat::wire {
namespace {

Endpoint GetPrimaryEndpoint(Endpoint socket) {
  return {socket.address, static_cast<uint16_t>(socket.port - socket.port % kSocketsPerWorker)};
}

}  // namespace

DatagramSender& TestNetwork::GetSender(Endpoint core) {
  Node& node = nodes_[core];
  node.network = this;
  node.endpoint = core;
  return node;
}

void TestNetwork::SetCore(Endpoint endpoint, NodeCore* core) {
  nodes_.at(endpoint).core = core;
  nodes_.at(endpoint).inbox.clear();
}

void TestNetwork::InjectDatagram(const Transmission& transmission) {
  const auto node = nodes_.find(GetPrimaryEndpoint(transmission.destination));
  if (node == nodes_.end() || node->second.core == nullptr) return;
  node->second.inbox.emplace(now_ + transmission.delay, transmission);
}

void TestNetwork::RunFor(Duration duration) {
  const Time end = now_ + duration;
  // The test may have called any core since the last run.
  for (auto& [endpoint, node] : nodes_) node.deadline = now_;
  while (now_ < end) {
    for (auto& [endpoint, node] : nodes_) {
      if (node.core != nullptr && !node.is_paused) RunNode(node);
    }
    Time next = end;
    for (const auto& [endpoint, node] : nodes_) {
      if (node.core == nullptr || node.is_paused) continue;
      next =
          std::min({next, node.deadline, node.inbox.empty() ? kNever : node.inbox.begin()->first});
    }
    now_ = std::max(now_ + 1us, next);
  }
}

void TestNetwork::RunNode(Node& node) {
  const auto has_input = [&] { return !node.inbox.empty() && node.inbox.begin()->first <= now_; };
  while (has_input()) {
    std::vector<Transmission> transmissions(max_batch_size_);
    std::vector<Datagram> datagrams;
    for (Transmission& transmission : transmissions) {
      if (!has_input()) break;
      transmission = std::move(node.inbox.extract(node.inbox.begin()).mapped());
      const auto socket =
          static_cast<SocketIndex>(transmission.destination.port % kSocketsPerWorker);
      datagrams.push_back({transmission.source, socket, transmission.bytes});
    }
    node.core->Receive(now_, datagrams);
    node.deadline = now_;
  }
  if (node.deadline <= now_) node.deadline = node.core->Poll(now_, node.input_state);
}

void TestNetwork::Node::Send(std::span<const DatagramTrain> trains) {
  network->train_count_ += trains.size();
  for (const DatagramTrain& train : trains) {
    if (network->cuts_.contains({endpoint, GetPrimaryEndpoint(train.destination)})) continue;
    for (Bytes rest = train.bytes; !rest.empty();) {
      const Bytes segment = rest.first(std::min<size_t>(rest.size(), train.segment_size));
      rest = rest.subspan(segment.size());
      Transmission transmission{GetWorkerEndpoint(endpoint, 0, train.socket),
                                train.destination,
                                {segment.begin(), segment.end()}};
      if (!network->filter_ || network->filter_(transmission))
        network->InjectDatagram(transmission);
    }
  }
}

}  // namespace shardnat::wire
