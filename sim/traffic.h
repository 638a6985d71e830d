#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "sim/flow.h"
#include "sim/safety_checker.h"

namespace shardnat::sim {

// The address of simulated server `index`. Any index below 2^20 is valid.
constexpr Ipv4Address GetServerAddress(uint32_t index) {
  return {Ipv4Address::FromOctets(203, 0, 113, 1).value + index};
}

struct FlowSpec {
  Vm vm;
  packet::Protocol protocol = packet::Protocol::kTcp;
  Endpoint remote{GetServerAddress(0), 443};
  uint16_t inside_port = 0;       // 0 takes the VM's next port.
  bool is_server_silent = false;  // The server does not answer a SYN.
  // The fast path translates only pings with the code 0, so by default a ping needs a worker.
  uint8_t icmp_code = 1;
};

// A packet that an endpoint received and no Flow sent: a test's own, or one from the gateway.
struct RawPacket {
  std::optional<VmId> vm;  // Empty if a server received it.
  packet::PacketBuffer bytes;
};

// Where the endpoints' packets enter the gateway.
class Gateway {
 public:
  virtual ~Gateway() = default;
  virtual void SendFromVm(VmId vm, packet::PacketBuffer packet) = 0;
  virtual void SendFromInternet(packet::PacketBuffer packet) = 0;
};

// The VMs' and servers' network stacks. They complete TCP's opening and closing handshakes, but
// retransmit nothing and answer no data unless told to.
// Every observation goes to the checker.
class Traffic {
 public:
  // `settings` are the gateway's, in true time.
  Traffic(World& world, Gateway& gateway, SafetyChecker& checker, const nat::Settings& settings,
          Duration max_packet_age)
      : world_(world),
        gateway_(gateway),
        checker_(checker),
        timeouts_(settings.timeouts),
        time_wait_duration_(settings.timeouts.tcp_opening),
        max_packet_age_(max_packet_age) {}

  // Sends the flow's first packet. The reference stays valid and shows later observations.
  const Flow& OpenFlow(const FlowSpec& spec);
  // Sends data, or repeats the side's SYN or FIN while that is unanswered. A server sends nothing
  // before it has received a packet.
  void SendPacket(const Flow& flow, Side side, size_t payload_size = 8);
  // Half-closes a TCP flow, or closes it if the other side has done so.
  void SendFin(const Flow& flow, Side side);
  // Sends a FIN that the other side answers with its own.
  void CloseFlow(const Flow& flow, Side side);
  void ResetFlow(const Flow& flow, Side side);
  // Ends the checks of `flow` without telling the gateway, as when its VM is deleted.
  void AbandonFlow(const Flow& flow);
  // Closes the socket of a flow whose server is silent, as when connect() times out.
  void AbandonConnect(const Flow& flow);
  // The host of `vm` loses its flow table, so it may miss the end of each connection that exists.
  // If `vm` restarts, its TCP sockets end without a segment.
  void LoseHostEntries(VmId vm, bool restarts_vm);
  // As a paused VM, or one whose firewall drops them.
  void IgnoreProbes() { answers_probes_ = false; }
  // Both replicas of `prefix` are lost, which ends its flows.
  void LoseFlows(Ipv4Prefix prefix);

  const std::deque<Flow>& flows() const { return flows_; }
  const std::deque<SentPacket>& packets() const { return packets_; }
  // The TCP flows whose VM has closed its socket and whose RST or last ACK has passed the gateway,
  // and abandoned connects. Leaves out those for which IsTupleReused(), or that lost their entries.
  std::vector<const Flow*> ListDeadFlows() const;
  bool IsTupleReused(const Flow& flow) const;
  // Returns those that arrived since the last call.
  std::vector<RawPacket> TakeRawPackets() { return std::exchange(raw_packets_, {}); }

  // `handler` is called each time a flow gets a public endpoint.
  void SetAdmissionHandler(std::function<void(const Flow&)> handler) {
    admission_handler_ = std::move(handler);
  }

  // See StrandedPackets. The flow's slice got its newest replica at `replica_start_time`.
  void RecordStrandedPacket(PacketId id, Time replica_start_time);
  // Those with SentPacket::IsLostAtFailure().
  int CountPacketsLostAtFailures() const;
  // Repeats each such SYN once, as its VM does after a second.
  void RetransmitLostSyns();

  // Takes a packet from the gateway for `vm` or, if that is empty, for a server.
  void ReceivePacket(std::optional<VmId> vm, Bytes bytes);

 private:
  // Missing data, which no ACK may cover. No data is retransmitted, so `end_time` or a FIN stands
  // for the retransmission.
  struct Gap {
    uint32_t begin = 0;
    uint32_t end = 0;
    Time end_time;
  };
  struct TcpEndpoint {
    // Call it before `segment` advances `expected_sequence`.
    void UpdateGaps(Time now, const packet::PacketView& segment);

    uint32_t initial_sequence = 0;
    uint32_t next_sequence = 0;
    std::optional<uint32_t> expected_sequence;  // Empty before the peer's SYN.
    std::vector<Gap> gaps;                      // In the order of their sequence numbers.
    bool has_sent_fin = false;
    bool has_sent_reset = false;
    bool has_received_fin = false;
    Time socket_end_time = kNever;  // In the future during TIME-WAIT.
  };
  struct Connection {
    std::array<TcpEndpoint, 2> endpoints;  // By Side.
    bool is_server_silent = false;
    uint8_t icmp_code = 0;
    bool answers_fin = false;
    bool is_dead = false;
    bool has_lost_entry = false;
  };
  struct Loss {
    Ipv4Prefix prefix;
    Time time;
  };

  TcpEndpoint& GetTcpEndpoint(const Flow& flow, Side side);
  uint32_t GetAck(TcpEndpoint& endpoint) const;  // `endpoint` has received a SYN.
  void SendSegment(const Flow& flow, Side side, uint8_t tcp_flags, size_t payload_size = 0);
  void TransmitPacket(const Flow& flow, Side side, packet::PacketSpec spec, size_t payload_size);

  void ObserveAtServer(const SentPacket& sent, Endpoint source);
  void ObserveAtVm(const SentPacket& sent);
  void RefreshFlow(Flow& flow, const SentPacket& sent) const;
  void AnswerSegment(const Flow& flow, Side receiver, const packet::PacketView& segment);
  void ObserveGatewayError(VmId vm, const packet::PacketView& error);

  static bool IsGatewayMessage(const packet::PacketView& packet);
  // Returns false unless `segment` is a host's probe of a socket.
  bool AnswerProbe(VmId vm, const packet::PacketView& segment);
  void UpdateSocket(const SentPacket& sent, const packet::PacketView& segment);

  World& world_;
  Gateway& gateway_;
  SafetyChecker& checker_;
  nat::IdleTimeouts timeouts_;
  Duration time_wait_duration_;
  Duration max_packet_age_;
  std::function<void(const Flow&)> admission_handler_;
  bool answers_probes_ = true;

  std::deque<Flow> flows_;
  std::deque<Connection> connections_;  // By Flow::index.
  std::deque<SentPacket> packets_;      // By PacketId.
  std::vector<RawPacket> raw_packets_;
  std::vector<Loss> losses_;
  std::map<VmId, uint32_t> opened_flow_counts_;
  // The index of the latest flow of each socket. The keys' tenant is 0.
  absl::flat_hash_map<std::pair<VmId, packet::FlowKey>, size_t> flow_indexes_;
};

}  // namespace shardnat::sim
