#pragma once

#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "load/traffic/script_context.h"

namespace shardnat::load {

// Both endpoints of TCP flows: handshake, exchanges, close, cumulative ACKs and retransmission,
// with true sequence numbers and no congestion control.
class TcpScript {
 public:
  explicit TcpScript(ScriptContext& context) : context_(context) {}

  void OpenFlow(Micros now, Flow& flow);
  void ReceiveMessage(Micros now, Flow& flow, const Message& message);
  void StartExchange(Micros now, Flow& flow);
  void RetransmitSegments(Micros now, Flow& flow, Side sender);
  // Starts the close of a flow in FlowPhase::kCloseRequested, unless an exchange is in progress.
  void CloseIfIdle(Micros now, Flow& flow);

  // Sends a segment that is not retransmitted. Sets the sequence numbers of `message`.
  void SendUnreliableSegment(Micros now, Flow& flow, Message message);

 private:
  void TransmitSegment(Micros now, Flow& flow, Message message);
  void SendNextSegment(Micros now, Flow& flow, Side sender);
  void SendData(Micros now, Flow& flow, Side sender, int segment_count);
  void SendFin(Micros now, Flow& flow, Side sender);
  void SendAck(Micros now, Flow& flow, Side sender);
  void RestartRetransmitTimer(Micros now, Flow& flow, Side sender);

  void ProcessAcknowledgment(Micros now, Flow& flow, const Message& message);
  void ProcessReliableSegment(Micros now, Flow& flow, const Message& message);
  // Runs the receiver's reaction to the next segment in sequence.
  void AcceptSegment(Micros now, Flow& flow, const Message& segment);
  void AcceptData(Micros now, Flow& flow, const Message& segment);
  void CompleteHandshake(Micros now, Flow& flow, Side side);

  ScriptContext& context_;
  // By flow, sender and segment index: the first transmission of each segment that was sent while
  // older data was undelivered. Any other segment has the time of its predecessor.
  absl::flat_hash_map<std::tuple<FlowIndex, Side, uint32_t>, Micros> later_transmission_times_;
};

}  // namespace shardnat::load
