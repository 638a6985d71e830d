#pragma once

#include "load/traffic/script_context.h"

namespace shardnat::load {

// Both endpoints of UDP flows. The side that waits for an answer repeats its packets every second.
class UdpScript {
 public:
  explicit UdpScript(ScriptContext& context) : context_(context) {}

  void OpenFlow(Micros now, Flow& flow);
  void ReceiveMessage(Micros now, Flow& flow, const Message& message);
  void StartExchange(Micros now, Flow& flow);
  void RepeatPackets(Micros now, Flow& flow, Side sender);
  // Stops a flow in FlowPhase::kCloseRequested, unless an exchange is in progress.
  void CloseIfIdle(Micros now, Flow& flow);

 private:
  void SendBurst(Micros now, Flow& flow, MessageKind kind);
  // Sends the packets with which `sender` starts the flow or an exchange.
  void SendInitialPackets(Micros now, Flow& flow, Side sender);

  ScriptContext& context_;
};

}  // namespace shardnat::load
