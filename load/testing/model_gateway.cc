#include "load/testing/model_gateway.h"

#include <map>
#include <tuple>

#include "load/traffic/generator.h"

namespace shardnat::load {
namespace {

constexpr uint64_t kSeed = 1;
constexpr std::array<Ipv4Prefix, 2> kPrefixes = {
    {{Ipv4Address::FromOctets(198, 18, 0, 0)}, {Ipv4Address::FromOctets(198, 18, 0, 1)}}};

// Returns an index into kPrefixes.
uint32_t GetBucket(uint32_t vm, Ipv4Address server) {
  return (vm + server.value) % kPrefixes.size();
}

class ModelGateway final : public PacketOutput {
 public:
  ModelGateway(GatewayDefects defects, Micros crash_time)
      : defects_(std::move(defects)), crash_time_(crash_time) {}

  void SendFromVm(uint32_t vm, Bytes packet) override { QueuePacket(Side::kVm, vm, packet); }
  void SendFromServer(Bytes packet) override { QueuePacket(Side::kServer, 0, packet); }
  void ForwardArrival(const ServerArrival&) override {}

  // The time that the generator has spent on sending since the last call.
  Micros TakeSendTime() { return std::exchange(send_time_, 0s); }

  void DeliverPackets(Micros now, Generator& generator) {
    now_ = now;
    for (const Packet& packet : std::exchange(queue_, {})) {
      delayed_packets_.emplace(
          now + defects_.delay + Micros(random_.DrawBelow(defects_.jitter.count())), packet);
    }
    while (!delayed_packets_.empty() && delayed_packets_.begin()->first <= now) {
      Packet packet = delayed_packets_.extract(delayed_packets_.begin()).mapped();
      const bool is_outbound = packet.sender == Side::kVm;
      if (!(is_outbound ? TranslateOutbound(now, packet) : TranslateInbound(now, packet))) continue;
      PacketBuffer buffer;
      const MutableBytes bytes = EncodePacket(packet.fields, buffer);
      if (defects_.filter_packet && !defects_.filter_packet(now, packet.sender, packet.vm, bytes))
        continue;
      if (is_outbound) {
        generator.ReceiveAtServer(now, bytes);
      } else {
        generator.ReceiveAtVm(now, packet.vm, bytes);
      }
    }
  }

 private:
  struct Packet {
    Side sender;
    uint32_t vm;
    PacketFields fields;
  };
  struct Session {
    Micros creation_time{};
    uint32_t vm = 0;
    Endpoint inside;
    Endpoint outside;
  };

  void QueuePacket(Side sender, uint32_t vm, Bytes bytes) {
    send_time_ += defects_.packet_send_time;
    const DecodedPacket decoded = DecodePacket(bytes);
    if (decoded.kind == DecodedPacket::Kind::kTagged)
      queue_.push_back({sender, vm, decoded.fields});
  }

  bool IsLost(Micros now, const Session& session) const {
    return now >= crash_time_ && kPrefixes[0].Contains(session.outside.address) &&
           Interval{crash_time_ - defects_.replication_lag, crash_time_}.Contains(
               session.creation_time);
  }

  bool IsServed(Micros now, const Session& session) const {
    return !kPrefixes[0].Contains(session.outside.address) ||
           !Interval{crash_time_, crash_time_ + defects_.failover_time}.Contains(now);
  }

  uint16_t AllocatePort(Ipv4Address address, const Packet& packet) {
    const PacketFields& fields = packet.fields;
    const Ipv4Address server = defects_.shares_ports ? fields.destination.address : Ipv4Address();
    const bool is_udp_space = defects_.has_ports_per_protocol && fields.is_udp;
    const auto port = static_cast<uint16_t>(kFirstPublicPort +
                                            used_port_counts_[{address, server, is_udp_space}]++);
    if (!defects_.shares_ports_within_socket) return port;
    return ports_by_socket_.try_emplace({address, packet.vm, fields.is_udp, fields.source}, port)
        .first->second;
  }

  bool TranslateOutbound(Micros now, Packet& packet) {
    PacketFields& fields = packet.fields;
    const auto key = std::make_tuple(packet.vm, fields.is_udp, fields.source, fields.destination);
    auto entry = sessions_by_flow_.find(key);
    if (entry == sessions_by_flow_.end() || IsLost(now, entry->second)) {
      if (!fields.is_udp && fields.tcp_flags != kTcpSyn && !defects_.adopts_unknown_flows)
        return false;
      const Ipv4Address address = kPrefixes[GetBucket(packet.vm, fields.destination.address)].base;
      if (address == kPrefixes[1].base && defects_.refusal_interval.Contains(now)) return false;
      const uint16_t port = AllocatePort(address, packet);
      entry = sessions_by_flow_
                  .insert_or_assign(key, Session{now, packet.vm, fields.source, {address, port}})
                  .first;
      sessions_by_reply_[{entry->second.outside, fields.destination}] = entry->second;
    }
    fields.source = entry->second.outside;
    return IsServed(now, entry->second);
  }

  bool TranslateInbound(Micros now, Packet& packet) const {
    const auto entry = sessions_by_reply_.find({packet.fields.destination, packet.fields.source});
    if (entry == sessions_by_reply_.end() || IsLost(now, entry->second)) return false;
    packet.vm = entry->second.vm;
    packet.fields.destination = entry->second.inside;
    return IsServed(now, entry->second);
  }

  const GatewayDefects defects_;
  const Micros crash_time_;
  Micros now_{};
  Micros send_time_{};
  std::vector<Packet> queue_;
  std::multimap<Micros, Packet> delayed_packets_;
  RandomStream random_;
  std::map<std::tuple<uint32_t, bool, Endpoint, Endpoint>, Session> sessions_by_flow_;
  std::map<std::pair<Endpoint, Endpoint>, Session> sessions_by_reply_;
  std::map<std::tuple<Ipv4Address, Ipv4Address, bool>, int> used_port_counts_;
  std::map<std::tuple<Ipv4Address, uint32_t, bool, Endpoint>, uint16_t> ports_by_socket_;
};

}  // namespace

RunRecord RunAgainstModelGateway(const Workload& workload, const GatewayDefects& defects) {
  RunRecord record{.routes = {{0s, kPrefixes[0], 0}, {0s, kPrefixes[1], 1}}};
  record.topology = {.router_count = 1, .public_address_count = kPrefixes.size()};
  for (int shard = 0; shard < workload.topology.shard_count; ++shard) {
    record.topology.shards.push_back(shard);
  }
  Micros crash_time = kNoTime;
  for (const WorkloadEvent& event : workload.events) {
    const Interval interval = workload.GetInterval(event);
    record.events.push_back({false, interval, interval});
    if (event.action != Action::kCrash) continue;
    crash_time = interval.begin;
    record.events.back().target = {Role::kShard, {0}, true};
    record.routes.push_back({crash_time + defects.failover_time + 1us, kPrefixes[0], 1});
  }
  const Population population = CreatePopulation(workload, kSeed);
  const Internet internet = CreateInternet(workload, kSeed, 0, 1).value();
  ModelGateway gateway(defects, crash_time);
  Generator generator({workload,
                       population,
                       internet,
                       kSeed,
                       0,
                       DivideHosts(population, std::array{1}).front(),
                       {kPrefixes.begin(), kPrefixes.end()}},
                      gateway);
  for (Micros now = 0s; now <= workload.phases.GetEnd();
       now += std::max<Micros>(1ms, gateway.TakeSendTime())) {
    generator.RunTimers(now);
    gateway.DeliverPackets(now, generator);
  }
  MergeRecord(generator.FinishRecord(), record);
  record.placements = {{{}, {kPrefixes[0].base, kPrefixes[1].base}}};
  for (FlowRecord& flow : record.flows) flow.bucket = GetBucket(flow.vm, flow.server_address);
  return record;
}

}  // namespace shardnat::load
