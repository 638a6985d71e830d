#pragma once

// What the simulated VMs and servers have observed. All times are true times.

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "packet/flow_key.h"
#include "sim/packet_tag.h"

namespace shardnat::sim {

enum class Side : uint8_t { kVm, kServer };

struct Vm {
  VmId id{};
  TenantId tenant{};
  Ipv4Address address;
};

struct Flow {
  size_t index = 0;
  VmId vm{};
  packet::FlowKey key;
  Time start_time;

  // As the server saw it. It may change only after the flow has been idle past its timeout.
  std::optional<Endpoint> public_endpoint;
  // The endpoint before that change. A packet that was sent at or after the deadline and translated
  // with it would have kept it from expiring.
  std::optional<Endpoint> expired_endpoint;
  Time expired_send_deadline;
  Time admission_time = kNever;  // When the server first saw `public_endpoint`.
  // When the server got the latest packet that was sent while the flow was not live. The session
  // may be that young, even if it has the same endpoint as an earlier one.
  Time session_start_time = kNever;
  // TCP: the VM has received the SYN-ACK. Otherwise: the server has received a packet.
  bool is_established = false;
  // The earliest time at which a correct gateway can expire the session: the send time of the last
  // delivered packet plus the idle timeout.
  Time expiry_time;
  // When an endpoint sent a RST or received the second FIN, or both replicas were lost.
  Time close_time = kNever;
  bool is_lost = false;             // Both replicas of its session were lost.
  bool has_stranded_reset = false;  // A failure has stranded the original of the VM's RST.

  // Not for TCP or DNS: the VM has received a reply.
  bool is_answered = false;
  bool has_expired = false;  // A packet was sent while the flow was no longer live.

  int server_receive_count = 0;  // Without duplicates, as is `vm_receive_count`.
  int vm_receive_count = 0;
  int undelivered_count = 0;
  int gateway_reset_count = 0;  // RSTs from the gateway that the VM's kernel would accept.
  int refusal_count = 0;        // ICMP errors from the gateway.

  Time GetEndTime() const { return std::min(expiry_time, close_time); }
  bool IsLive(Time time) const { return public_endpoint.has_value() && time < GetEndTime(); }
  bool IsClosed() const { return close_time != kNever; }
};

struct SentPacket {
  PacketId id = 0;
  const Flow* flow = nullptr;
  Side sender = Side::kVm;
  Endpoint destination;
  uint16_t payload_size = 0;
  // Whether the packet may create a session: a SYN, or a datagram from the VM.
  bool can_open_session = false;
  bool is_first_data = false;     // From the VM, with the first payload or FIN of a TCP connection.
  bool is_handshake_ack = false;  // From the VM, empty, and before its first data.
  bool is_reset = false;
  bool is_answered = false;  // Its flow was answered, and had never expired.
  Time send_time;
  Time flow_end_time;  // Flow::GetEndTime() just before the packet was sent.
  Time delivery_time = kNever;
  // A failure has stranded the original, and a copy must not replace it: it is a SYN, first data,
  // or an unanswered datagram of a session that is new to a replica. See fastpath/copy_rules.h.
  bool needs_retry = false;

  bool IsLostAtFailure() const { return needs_retry && delivery_time == kNever; }

  // Whether `source` was the flow's endpoint at `send_time`, and expired while this was in transit.
  bool UsesExpiredEndpoint(Endpoint source) const {
    return source == flow->expired_endpoint && source != flow->public_endpoint &&
           send_time < flow->expired_send_deadline;
  }
};

inline std::string ToString(const Flow& flow) {
  return "flow " + std::to_string(flow.index) + " (" + ToString(flow.key) + ")";
}

}  // namespace shardnat::sim
