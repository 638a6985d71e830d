#include "host/host_agent.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "base/concatenate.h"
#include "fastpath/native_fast_path.h"
#include "fastpath/shard_writer.h"
#include "fastpath/testing/test_worker.h"
#include "packet/fragmenter.h"
#include "packet/responses.h"
#include "placement/maglev.h"
#include "placement/testing/maps.h"
#include "tunnel/host_probe_key.h"
#include "tunnel/keys.h"
#include "tunnel/round_counters.h"
#include "wire/records.h"

namespace shardnat::host {
namespace {

using fastpath::Counter;
using fastpath::TestFlow;
using packet::PacketBuffer;
using packet::Protocol;
using testing::ElementsAre;
using testing::HasSubstr;
using tunnel::AttachedHeader;
using tunnel::Buffer;
using tunnel::MessageType;
using tunnel::Type;

constexpr wire::Key kClusterKey{1};  // That of fastpath::GetTestKey().
constexpr wire::Key kNewClusterKey{2};
constexpr HostId kHost{5};
constexpr int kFirstChoice = 1;  // The router that kHost prefers.

// An agent between the shard's real fast path and stand-ins for two routers and a shard's worker.
class HostAgentTest : public testing::Test, DatagramSender, EventSink, VmPacketSink {
 protected:
  struct Router {
    bool is_alive = true;
    bool is_impaired = false;
    uint16_t route_count = 1;
    tunnel::RoundCounters counters{};
    std::vector<Buffer> packets;  // The kOutbound datagrams that it has forwarded.
  };

  HostAgentTest() {
    for (uint32_t index = 0; index < routers_.size(); ++index) {
      config_.routers.push_back({static_cast<RouterId>(index), {{index}, 7000}});
    }
    worker_.AddSession(flow_);
    SetMap(*placement::CreateFirstMap(placement::MakeSlices(1), {}));
    StartAgent();
  }

  void CreateAgent() {
    auto& sender = static_cast<DatagramSender&>(*this);
    auto& vm_sink = static_cast<VmPacketSink&>(*this);
    agent_.reset();
    if (!keeps_tables_) {
      data_path_.emplace(host_tables_.emplace(), config_.link.replay_ring_bytes, sender, vm_sink,
                         [this](const AgentEvent& event, Bytes packet) {
                           events_.emplace_back(event, Buffer(packet.begin(), packet.end()));
                         });
    }
    agent_.emplace(config_, environment_, Random(1), *host_tables_, *data_path_, sender,
                   static_cast<EventSink&>(*this), vm_sink);
  }
  void StartAgent() {
    CreateAgent();
    Attach(IssueToken(flow_));
  }
  void Attach(const tunnel::AttachmentToken& token) {
    ASSERT_TRUE(agent_->AttachVm(token).ok());
    RunFor(20ms);
  }
  tunnel::AttachmentToken IssueToken(const TestFlow& flow, const wire::Key& key = kClusterKey,
                                     HostId host = kHost) const {
    return tunnel::IssueToken(key,
                              {flow.attachment.vm, flow.attachment.tenant,
                               flow.binding.inside_address, host, flow.attachment.move_counter},
                              flow.attachment.GetHostEndpoint());
  }
  void SetMap(const placement::MapPointer& map) {
    map_ = map;
    map_server_.SetMap(map);
  }

  void RunFor(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      for (Buffer& datagram : std::exchange(replies_, {})) Deliver(std::move(datagram));
      Poll();
    }
  }
  void Poll() {
    data_path_->Flush();
    if (!agent_) return;
    for (const auto& [event, packet] : std::exchange(events_, {})) {
      agent_->HandleEvent(now_, event, packet);
    }
    agent_->Poll(now_, InputState::kDrained);
  }
  void Deliver(Buffer datagram) {
    if (data_path_->ForwardDatagram(now_, {}, datagram) || !agent_) return;
    agent_->Receive(now_, {{Datagram{.bytes = datagram}}});
  }
  void SendFromVm(const PacketBuffer& packet, int count = 1, uint16_t segment_size = 0) {
    for (int index = 0; index < count; ++index) {
      data_path_->ForwardVmPacket(now_, flow_.attachment.vm, packet, segment_size);
    }
    Poll();
  }
  PacketBuffer BuildPacketFromPort(uint16_t port, Protocol protocol = Protocol::kUdp,
                                   uint8_t tcp_flags = packet::tcp::kSyn) const {
    return packet::BuildPacket({.protocol = protocol,
                                .source = {flow_.binding.inside_address, port},
                                .destination = flow_.binding.GetRemoteEndpoint(),
                                .tcp_flags = tcp_flags});
  }
  std::vector<Buffer> TakePackets() {
    std::vector<Buffer> packets;
    for (Router& router : routers_) {
      for (Buffer& datagram : std::exchange(router.packets, {})) packets.push_back(datagram);
    }
    return packets;
  }
  std::vector<Counter> TranslatePackets() {
    std::vector<Counter> outcomes;
    for (Buffer& datagram : TakePackets()) {
      outcomes.push_back(shard_.ProcessDatagram(now_, datagram).outcome);
    }
    return outcomes;
  }
  // What the fast path sends for a reply of `flow_`.
  Buffer MakeDelivery() {
    Buffer inbound = flow_.EncapsulateInbound(flow_.BuildInboundPacket({.payload = "reply"}));
    const fastpath::Verdict verdict = shard_.ProcessDatagram(now_, inbound);
    EXPECT_EQ(verdict.outcome, Counter::kInboundTranslated);
    return ConcatenateBytes(wire::EncodeRecord(verdict.delivery),
                            Bytes(inbound).subspan(sizeof(tunnel::HopHeader)));
  }
  bool IsDelivered(const Buffer& delivery) {
    vm_packets_.clear();
    Deliver(delivery);
    return !vm_packets_.empty();
  }
  void SendShardMessage(const tunnel::AttachmentId& id, MessageType type, Bytes message = {},
                        Type datagram_type = Type::kShardMessage) {
    const AttachedHeader header{.attachment = id,
                                .stamp = {tunnel::ToCoarseTime(fastpath::ToNanoseconds(now_)),
                                          map_->version(),
                                          {},
                                          type,
                                          ShardId{1}}};
    const tunnel::MacKey key = tunnel::DeriveAttachmentKey(
        tunnel::FindClusterKey(cluster_keys_, id.key_id)->attachment_key, id,
        flow_.binding.inside_address);
    tunnel::AppendAttachedDatagram(datagram_type, header, key, message, replies_.emplace_back());
  }
  // Asks about the flow of `outbound`. A positive `idle_duration` announces its session's expiry.
  void SendReachabilityQuery(const PacketBuffer& outbound, Duration idle_duration) {
    const packet::PacketView view = packet::ParsePacket(outbound);
    packet::ResponseBuffer buffer;
    const Bytes query = packet::BuildReachabilityMessage(
        packet::IcmpError::kReachabilityQuery,
        {{}, view.flow_protocol, view.flow_source, view.flow_destination}, {}, buffer,
        idle_duration);
    expects_direct_answers_ = true;
    SendShardMessage(tunnel::ReadHeader<AttachedHeader>(MakeDelivery()).value().attachment, {},
                     query, Type::kDelivery);
  }
  void SendRedirect(SliceId slice) {
    const fastpath::TestBinding& binding = flow_.binding;
    const tunnel::Redirect redirect{flow_.attachment.vm,
                                    binding.remote_address,
                                    binding.inside_port,
                                    binding.remote_port,
                                    slice,
                                    ToNumber(binding.protocol)};
    SendShardMessage(flow_.attachment, MessageType::kRedirect,
                     {reinterpret_cast<const uint8_t*>(&redirect), sizeof(redirect)});
    RunFor(1ms);
  }
  // Sends one packet of `size` bytes from each of `flow_count` ports, in fragments of up to `mtu`.
  // Returns the number of packets that were admitted. None may be admitted in part.
  int SendOnFlows(int flow_count, packet::PacketSpec spec, size_t size = 10, size_t mtu = 1400) {
    int admitted_count = 0;
    spec.payload.assign(size, 'x');
    spec.destination = flow_.binding.GetRemoteEndpoint();
    for (int port = 1; port <= flow_count; ++port) {
      spec.source = {flow_.binding.inside_address, static_cast<uint16_t>(port)};
      spec.ip_id = ++last_ip_id_;
      const PacketBuffer bytes = packet::BuildPacket(spec);
      size_t fragment_count = 0;
      packet::ForEachFragment(packet::ParsePacket(bytes), mtu, [&](Bytes fragment) {
        SendFromVm({fragment.begin(), fragment.end()});
        ++fragment_count;
      });
      std::set<tunnel::ConnectionNumber> numbers;
      const std::vector<Buffer> datagrams = TakePackets();
      for (const Buffer& datagram : datagrams) {
        numbers.insert(LoadUnaligned<AttachedHeader>(datagram.data()).GetConnectionNumber());
      }
      if (datagrams.empty()) continue;
      EXPECT_EQ(datagrams.size(), fragment_count);
      EXPECT_EQ(numbers.size(), 1);
      ++admitted_count;
    }
    return admitted_count;
  }
  uint64_t GetDropCount(const std::string& reason) { return agent_->GetStatus().drops.at(reason); }
  AttachmentState GetState() { return agent_->GetStatus().vms.at(0).state; }

  Time now_{1000s};
  const TestFlow flow_{2, Protocol::kTcp};
  Random random_{1};
  nat::Arena arena_;
  const fastpath::TableSet tables_ = fastpath::TableSet::Allocate(
      {.session_capacity = 100, .vm_capacity = 100, .slice_capacity = 8}, random_, arena_);
  fastpath::TestWorker worker_{tables_, 0};
  fastpath::NativeFastPath shard_{tables_, 0};
  const std::vector<tunnel::ClusterKey> cluster_keys_ =
      *tunnel::DeriveClusterKeys({kClusterKey, kNewClusterKey});
  placement::MapPointer map_;
  placement::MapServer map_server_;
  MessageType hello_answer_ = MessageType::kAccepted;
  tunnel::FlowTimeouts timeouts_{.tcp_opening_ms = 60'000,
                                 .tcp_closed_ms = 1000,
                                 .tcp_established_ms = 600'000,
                                 .udp_ms = 20'000,
                                 .icmp_ms = 20'000};
  std::vector<SliceId> notice_slices_;  // One for each datagram.
  std::array<Router, 2> routers_;
  std::vector<Buffer> replies_;
  size_t train_count_ = 0;
  uint8_t last_flow_port_index_ = 0;
  int probe_count_ = 0;
  uint16_t last_ip_id_ = 0;
  std::vector<PacketBuffer> vm_packets_;
  std::string last_event_;
  HostConfig config_{.id = kHost,
                     .host_keys = wire::DeriveNodeKeys({kClusterKey, kNewClusterKey},
                                                       wire::PeerKind::kHost, ToNumber(kHost))};
  HostEnvironment environment_{flow_.attachment.GetHostEndpoint()};
  bool keeps_tables_ = false;  // For the next agent. Otherwise it starts as after a reboot.
  std::optional<HostTables> host_tables_;
  std::optional<PacketForwarder> data_path_;
  std::vector<std::pair<AgentEvent, Buffer>> events_;
  std::optional<HostAgent> agent_;
  std::vector<Buffer> direct_answers_;  // One for each train.
  bool expects_direct_answers_ = false;

 private:
  void Send(std::span<const DatagramTrain> trains) override {
    for (const DatagramTrain& train : trains) {
      if (train.destination == Endpoint() && expects_direct_answers_) {
        direct_answers_.emplace_back(train.bytes.begin(), train.bytes.end());
        continue;
      }
      ++train_count_;
      if (train.flow_port_index) last_flow_port_index_ = *train.flow_port_index;
      EXPECT_EQ(train.destination.port, 7001);
      Router& router = routers_.at(train.destination.address.value);
      for (Bytes rest = train.bytes; router.is_alive && !rest.empty();) {
        const Bytes datagram = rest.first(std::min<size_t>(rest.size(), train.segment_size));
        rest = rest.subspan(datagram.size());
        HandleDatagram(router, datagram);
      }
    }
  }
  void HandleDatagram(Router& router, Bytes datagram) {
    const AttachedHeader header = tunnel::ReadHeader<AttachedHeader>(datagram).value();
    if (header.hop.type == Type::kProbe) {
      AnswerProbe(router, tunnel::ReadHeader<tunnel::Probe>(datagram).value());
    } else if (header.hop.type == Type::kOutbound) {
      if (header.hop.path != tunnel::kNoPath) router.counters.CountDatagram(header.hop, false);
      router.packets.emplace_back(datagram.begin(), datagram.end());
    } else if (header.stamp.message_type == MessageType::kHello) {
      SendShardMessage(header.attachment, hello_answer_, wire::EncodeRecord(timeouts_));
    } else if (header.stamp.message_type == MessageType::kCloseNotices) {
      notice_slices_.push_back(header.hop.slice);
      std::vector<tunnel::CloseAck> acks;
      for (const tunnel::CloseNotice& notice : wire::DecodeRecords<tunnel::CloseNotice>(
               datagram.subspan(sizeof(header) + sizeof(Ipv4Address)))) {
        acks.push_back({header.attachment.vm, notice});
      }
      SendShardMessage(header.attachment, MessageType::kCloseAcks, wire::EncodeRecords(acks));
    } else {
      map_server_.HandleRequest(
          datagram.subspan(sizeof(header) + sizeof(Ipv4Address)),
          [&](Bytes chunk) { SendShardMessage(header.attachment, MessageType::kMapChunk, chunk); });
    }
  }
  void AnswerProbe(const Router& router, tunnel::Probe probe) {
    const tunnel::MacKey key = tunnel::DeriveHostProbeKey(
        tunnel::FindClusterKey(cluster_keys_, probe.key_id)->probe_key, probe.path);
    ASSERT_TRUE(tunnel::IsAuthentic(probe, key));
    ++probe_count_;
    probe.impairment = router.is_impaired ? tunnel::Probe::kUnhealthyRouteFlag : 0;
    probe.route_count = router.route_count;
    router.counters.AddToReports(probe.round, probe.rounds);
    Buffer& echo = replies_.emplace_back(sizeof(probe));
    StoreUnaligned(echo.data(), probe);
    tunnel::SignAsEcho(key, echo.data());
  }
  void ReportEvent(Event event) override { last_event_ = event.message; }
  void WritePacket(VmId /*vm*/, Bytes packet) override {
    vm_packets_.emplace_back(packet.begin(), packet.end());
  }
};

TEST_F(HostAgentTest, FastPathTranslatesBothDirections) {
  EXPECT_TRUE(agent_->GetStatus().is_ready);
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_THAT(TranslatePackets(), ElementsAre(Counter::kOutboundTranslated));
  ASSERT_TRUE(IsDelivered(MakeDelivery()));
  EXPECT_EQ(packet::ParsePacket(vm_packets_[0]).flow_destination,
            flow_.binding.GetInsideEndpoint());
}

TEST_F(HostAgentTest, PacketsBeforeTheFirstEchoAvoidADeadRouter) {
  routers_[kFirstChoice].is_alive = false;
  CreateAgent();
  ASSERT_TRUE(agent_->AttachVm(IssueToken(flow_)).ok());
  SendFromVm(flow_.BuildOutboundPacket(), /*count=*/64);
  SendFromVm(BuildPacketFromPort(5000), /*count=*/64);  // Unlike TCP, UDP waits for no map.
  RunFor(20ms);
  EXPECT_EQ(TakePackets().size(), 128);
}

TEST_F(HostAgentTest, SendClockThatWasSetBackAdoptsAShardsReading) {
  SendFromVm(flow_.BuildOutboundPacket());
  ASSERT_THAT(TranslatePackets(), ElementsAre(Counter::kOutboundTranslated));
  environment_.send_clock_offset = -10min;
  environment_.report_send_clock_offset = [&](Duration offset) {
    environment_.send_clock_offset = offset;
  };
  StartAgent();
  SendFromVm(flow_.BuildOutboundPacket());
  ASSERT_THAT(TranslatePackets(), ElementsAre(Counter::kStaleDatagram));

  const tunnel::CoarseTime reading = tunnel::ToCoarseTime(fastpath::ToNanoseconds(now_));
  // Neither a repetition nor an older reading moves the clock again.
  for (const tunnel::CoarseTime age : {0, 0, 100'000}) {
    SendShardMessage(flow_.attachment, MessageType::kAccepted, wire::EncodeRecord(reading - age));
    RunFor(5ms);
    SendFromVm(flow_.BuildOutboundPacket());
    const Buffer datagram = routers_[kFirstChoice].packets.at(0);
    EXPECT_NEAR(LoadUnaligned<AttachedHeader>(datagram.data()).stamp.send_time, reading, 20);
    EXPECT_THAT(TranslatePackets(), ElementsAre(Counter::kOutboundTranslated));
  }
  StartAgent();
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_THAT(TranslatePackets(), ElementsAre(Counter::kOutboundTranslated));
}

TEST_F(HostAgentTest, LargePacketLeavesAsOneTrainOfAuthenticSegments) {
  const PacketBuffer large = flow_.BuildOutboundPacket({.payload = std::string(13'000, 'x')});
  train_count_ = 0;
  SendFromVm(large, 1, /*segment_size=*/1361);
  EXPECT_EQ(GetDropCount("packet_too_big"), 9);
  TakePackets();
  train_count_ = 0;
  SendFromVm(large, 1, /*segment_size=*/1360);
  EXPECT_EQ(train_count_, 1);
  EXPECT_EQ(TranslatePackets(), std::vector(10, Counter::kOutboundTranslated));
}

TEST_F(HostAgentTest, SegmentsOfALargePacketHaveOneHeader) {
  const PacketBuffer large =
      flow_.BuildOutboundPacket({.sequence = 1'000'000, .payload = std::string(13'000, 'x')});
  SendFromVm(large, 1, /*segment_size=*/1360);
  std::set<tunnel::Mac> macs;
  for (const Buffer& datagram : TakePackets()) {
    const auto header = LoadUnaligned<AttachedHeader>(datagram.data());
    if (!header.GetMarks().is_first_data) macs.insert(header.mac);
  }
  EXPECT_EQ(macs.size(), 1);
}

TEST_F(HostAgentTest, DropsSpoofedSourceOfALargePacket) {
  const PacketBuffer large = flow_.BuildInboundPacket({.payload = std::string(13'000, 'x')});
  SendFromVm(large, 1, /*segment_size=*/1300);
  EXPECT_EQ(GetDropCount("spoofed_source"), 10);
  EXPECT_TRUE(TakePackets().empty());
}

TEST_F(HostAgentTest, OversizePacketIsFragmentedOrRefused) {
  const std::string payload(1400, 'x');
  SendFromVm(flow_.BuildOutboundPacket({.payload = payload, .dont_fragment = false}));
  EXPECT_EQ(TranslatePackets(), std::vector(2, Counter::kPassedToWorker));
  SendFromVm(flow_.BuildOutboundPacket({.payload = payload}));
  EXPECT_TRUE(TakePackets().empty());
  EXPECT_EQ(packet::ParsePacket(vm_packets_.at(0)).kind, packet::PacketKind::kIcmpError);
}

TEST_F(HostAgentTest, DropsSpoofedSource) {
  SendFromVm(flow_.BuildInboundPacket());
  EXPECT_EQ(GetDropCount("spoofed_source"), 1);
  EXPECT_TRUE(TakePackets().empty());
}

TEST_F(HostAgentTest, HostCannotSendForAnotherHostsVm) {
  const TestFlow other(3, Protocol::kTcp);
  worker_.AddSession(other);
  // With the other host's token, as commands print it.
  tunnel::AttachmentToken token = IssueToken(other, kClusterKey, HostId{6});
  EXPECT_THAT(agent_->AttachVm(token).ToString(), HasSubstr("is for host-6"));
  token.host = kHost;
  EXPECT_FALSE(tunnel::UnwrapKeys(token, config_.host_keys));
  // With the key of its own VM, under either attachment or a mixture.
  const tunnel::AttachmentKeys own =
      tunnel::UnwrapKeys(IssueToken(flow_), config_.host_keys).value();
  tunnel::AttachmentId mixture = own.id;
  mixture.vm = other.attachment.vm;
  mixture.tenant = other.attachment.tenant;
  const TestFlow neighbor(9, Protocol::kTcp);  // Another address of the same tenant.
  for (const auto& [id, flow] :
       {std::pair(other.attachment, &other), {mixture, &other}, {own.id, &neighbor}}) {
    Buffer datagram;
    tunnel::AppendAttachedDatagram(Type::kOutbound, {.hop = {.slice = {}}, .attachment = id},
                                   own.tunnel_key, flow->BuildOutboundPacket(), datagram);
    EXPECT_EQ(shard_.ProcessDatagram(now_, datagram).outcome, Counter::kUnauthenticDatagram);
  }
}

TEST_F(HostAgentTest, ChangedTruncatedOrReflectedDatagramIsNotDelivered) {
  const Buffer delivery = MakeDelivery();
  for (size_t index = 0; index < delivery.size(); ++index) {
    EXPECT_FALSE(IsDelivered({delivery.begin(), delivery.begin() + index})) << index;
    if (index < sizeof(tunnel::HopHeader) || index >= sizeof(AttachedHeader) + 40) continue;
    Buffer changed = delivery;
    changed[index] ^= 1;
    EXPECT_FALSE(IsDelivered(changed)) << index;
  }
  SendFromVm(flow_.BuildOutboundPacket());
  Buffer reflected = TakePackets().at(0);
  reflected[offsetof(tunnel::HopHeader, type)] = ToNumber(Type::kDelivery);
  EXPECT_FALSE(IsDelivered(reflected));
  Buffer misaddressed;
  tunnel::AppendAttachedDatagram(Type::kDelivery, LoadUnaligned<AttachedHeader>(delivery.data()),
                                 flow_.GetLocation().key, flow_.BuildInboundPacket(), misaddressed);
  EXPECT_FALSE(IsDelivered(misaddressed));
  EXPECT_TRUE(IsDelivered(delivery));
}

TEST_F(HostAgentTest, CapturedDeliveryExpiresWhetherTheShardSendsIdlesOrReboots) {
  const Buffer late = MakeDelivery();
  RunFor(500ms);
  const Buffer captured = MakeDelivery();
  EXPECT_TRUE(IsDelivered(captured));
  EXPECT_TRUE(IsDelivered(late));
  RunFor(600ms);
  EXPECT_FALSE(IsDelivered(late));
  RunFor(400ms);
  EXPECT_FALSE(IsDelivered(captured));
  keeps_tables_ = true;
  StartAgent();
  EXPECT_FALSE(IsDelivered(captured));

  ++tables_.shard().settings.incarnation_low_bits;
  const Time host_time = std::exchange(now_, Time(1s));
  const Buffer after_reboot = MakeDelivery();
  now_ = host_time;
  EXPECT_TRUE(IsDelivered(after_reboot));
  EXPECT_FALSE(IsDelivered(captured));
}

TEST_F(HostAgentTest, InputThatWaitedThroughALongStallIsDropped) {
  Buffer delivery = MakeDelivery();
  const PacketBuffer oversize_packet =
      flow_.BuildOutboundPacket({.payload = std::string(1400, 'x'), .dont_fragment = false});
  data_path_->ForwardVmPacket(now_, flow_.attachment.vm, oversize_packet);
  now_ += 2s;
  agent_->Receive(now_, {{Datagram{.bytes = delivery, .wait_time = 2s}}});
  Poll();
  EXPECT_TRUE(vm_packets_.empty());
  EXPECT_TRUE(TakePackets().empty());
  EXPECT_EQ(GetDropCount("stale_packet"), 1);
  EXPECT_EQ(GetDropCount("stale_device_packet"), 1);
  SendFromVm(oversize_packet);
  EXPECT_EQ(TakePackets().size(), 2);
}

TEST_F(HostAgentTest, DataPathForwardsAndAnswersWithoutAnAgent) {
  agent_.reset();
  RunFor(60s);
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_THAT(TranslatePackets(), ElementsAre(Counter::kOutboundTranslated));
  EXPECT_TRUE(IsDelivered(MakeDelivery()));
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    const PacketBuffer outbound = BuildPacketFromPort(5000, protocol);
    SendReachabilityQuery(outbound, 0s);
    RunFor(1ms);
    packet::ResponseBuffer buffer;
    const Bytes expected = packet::BuildReachabilityMessage(
        packet::IcmpError::kReachabilityAnswer, packet::ParsePacket(outbound).GetOutboundFlow({}),
        {}, buffer);
    const Buffer answer = TakePackets().at(0);
    EXPECT_THAT(Bytes(answer).subspan(sizeof(AttachedHeader)), testing::ElementsAreArray(expected));
  }
}

TEST_F(HostAgentTest, DataPathEchoesOnlyAuthenticProbesOfAnySize) {
  agent_.reset();
  expects_direct_answers_ = true;
  for (const size_t size : {0, 1, 7, 8, 16, 1395, 1396}) {
    Buffer body(size);
    for (uint8_t& byte : body) byte = random_();
    SendShardMessage(flow_.attachment, MessageType::kPathProbe, body);
    replies_.emplace_back(Buffer(replies_.back())).back() ^= 1;
    direct_answers_.clear();
    RunFor(1ms);
    ASSERT_EQ(direct_answers_.size(), 1) << size;
    const auto header = LoadUnaligned<AttachedHeader>(direct_answers_[0].data());
    const Bytes echo = Bytes(direct_answers_[0]).subspan(sizeof(header));
    EXPECT_EQ(header.stamp.message_type, MessageType::kPathEcho);
    EXPECT_TRUE(tunnel::IsAuthentic(header, flow_.GetLocation().key, echo));
    EXPECT_EQ(Load32(echo.data()), flow_.binding.inside_address.value);
    EXPECT_THAT(echo.subspan(sizeof(Ipv4Address)), testing::ElementsAreArray(body));
  }
}

TEST_F(HostAgentTest, DataPathSelectsTheHomeOfThePlacementMap) {
  SetMap(*placement::CreateNextMap(*map_, placement::MakeSlices(50)));
  RunFor(1100ms);
  for (int index = 0; index < 200; ++index) {
    const Ipv4Address remote{static_cast<uint32_t>(random_())};
    const Ipv4Address inside = flow_.binding.inside_address;
    SendFromVm(packet::BuildPacket({.source = {inside, 1}, .destination = {remote, 1}}));
    EXPECT_EQ(LoadUnaligned<AttachedHeader>(TakePackets().at(0).data()).hop.slice,
              map_->GetHome(map_->GetBucket(flow_.attachment.tenant, inside, remote)));
  }
}

TEST_F(HostAgentTest, NextAgentKeepsTheRouterAndTheSendClockAndOnlyItsOwnVms) {
  routers_[kFirstChoice].is_alive = false;
  SendFromVm(flow_.BuildOutboundPacket());
  RunFor(100ms);
  TakePackets();
  keeps_tables_ = true;
  environment_.send_clock_offset = 10min;
  CreateAgent();
  data_path_->ForwardVmPacket(now_, flow_.attachment.vm, flow_.BuildOutboundPacket());
  data_path_->Flush();
  EXPECT_EQ(LoadUnaligned<AttachedHeader>(TakePackets().at(0).data()).stamp.send_time,
            ToCoarseTime(now_));
  Poll();
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_EQ(GetDropCount("not_attached"), 1);
}

TEST_F(HostAgentTest, SendClockContinuesAfterAReboot) {
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_THAT(TranslatePackets(), ElementsAre(Counter::kOutboundTranslated));
  for (const auto& [offset, outcome] :
       {std::pair(0s, Counter::kStaleDatagram), {1000s, Counter::kOutboundTranslated}}) {
    now_ = Time(1s);
    replies_.clear();
    environment_.send_clock_offset = offset;
    StartAgent();
    SendFromVm(flow_.BuildOutboundPacket());
    EXPECT_THAT(TranslatePackets(), ElementsAre(outcome));
  }
}

TEST_F(HostAgentTest, PreviousKeyIsAcceptedUntilItIsRemoved) {
  Attach(IssueToken(flow_, kNewClusterKey));
  EXPECT_EQ(GetState(), AttachmentState::kAccepted);
  EXPECT_TRUE(IsDelivered(MakeDelivery()));
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_EQ(LoadUnaligned<AttachedHeader>(TakePackets().at(0).data()).attachment.key_id,
            cluster_keys_[1].id);
  agent_->SetKeys({config_.host_keys[1]});
  EXPECT_FALSE(IsDelivered(MakeDelivery()));
  EXPECT_EQ(GetState(), AttachmentState::kAccepted);
}

TEST_F(HostAgentTest, UnusableTokenNeedsARefreshAndNamesTheCause) {
  const wire::Attachment attachment = IssueToken(flow_);
  for (const auto& [token, cause] :
       {std::pair(tunnel::AttachmentToken{attachment}, "has no tunnel key"),
        {IssueToken(flow_, wire::Key{3}), "not in key_file"},
        {tunnel::IssueToken(kClusterKey, attachment, {{1}, 1}), "is for 0.0.0.1:1"}}) {
    Attach(token);
    EXPECT_EQ(GetState(), AttachmentState::kNeedsRefresh);
    EXPECT_FALSE(agent_->GetStatus().is_ready);
    EXPECT_THAT(last_event_, testing::AllOf(HasSubstr(cause), HasSubstr("shardnat vm refresh")));
    SendFromVm(flow_.BuildOutboundPacket());
    EXPECT_TRUE(TakePackets().empty());
  }
  Attach(IssueToken(flow_));
  EXPECT_EQ(GetState(), AttachmentState::kAccepted);
}

TEST_F(HostAgentTest, SupersededAttachmentStaysRejected) {
  hello_answer_ = MessageType::kSuperseded;
  RunFor(1100ms);
  SendShardMessage(flow_.attachment, MessageType::kAccepted);
  RunFor(1ms);
  EXPECT_EQ(GetState(), AttachmentState::kRejected);
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_TRUE(TakePackets().empty());
}

TEST_F(HostAgentTest, IdleHostFollowsTheMapAndRedirects) {
  SetMap(*placement::CreateNextMap(*map_, placement::MakeSlices(2)));
  RunFor(1100ms);
  EXPECT_EQ(agent_->GetStatus().map_version, 2);
  const fastpath::TestBinding& binding = flow_.binding;
  SendFromVm(flow_.BuildOutboundPacket());
  TakePackets();
  SendRedirect(SliceId{7});
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_EQ(LoadUnaligned<AttachedHeader>(TakePackets().at(0).data()).hop.slice, SliceId{7});

  // The redirect applies to one flow, and only until its next SYN.
  for (const auto& [port, flags] : {std::pair<uint16_t, uint8_t>(1, packet::tcp::kAck),
                                    {binding.inside_port, packet::tcp::kSyn},
                                    {binding.inside_port, packet::tcp::kAck}}) {
    SendFromVm(BuildPacketFromPort(port, Protocol::kTcp, flags));
    EXPECT_LT(LoadUnaligned<AttachedHeader>(TakePackets().at(0).data()).hop.slice, SliceId{2});
  }
}

TEST_F(HostAgentTest, FlowsSpreadOverSourcePortsAndEachKeepsOne) {
  std::set<uint8_t> indexes;
  for (uint16_t port = 1; port <= 200; ++port) {
    SendFromVm(BuildPacketFromPort(port));
    const uint8_t index = last_flow_port_index_;
    SendFromVm(BuildPacketFromPort(port));
    EXPECT_EQ(last_flow_port_index_, index);
    indexes.insert(index);
  }
  EXPECT_EQ(indexes.size(), DatagramTrain::kFlowPortCount);
}

TEST_F(HostAgentTest, MapDelayAppliesToEveryMapButTheFirst) {
  config_.map_delay = 100s;
  StartAgent();
  EXPECT_EQ(agent_->GetStatus().map_version, 1);
  SetMap(*placement::CreateNextMap(*map_, placement::MakeSlices(2)));
  RunFor(2s);
  EXPECT_EQ(agent_->GetStatus().map_version, 1);
  RunFor(99'010ms);
  EXPECT_EQ(agent_->GetStatus().map_version, 2);
}

TEST_F(HostAgentTest, FloodOfOversizePacketsDoesNotSuppressPathMtuDiscovery) {
  SendFromVm(flow_.BuildOutboundPacket({.payload = std::string(1460, 'x')}), 20'000);
  EXPECT_EQ(vm_packets_.size(), 20'000);
}

TEST_F(HostAgentTest, DeliversOnlyToAnAttachedVmOfTheSameTenant) {
  const Buffer delivery = MakeDelivery();
  TestFlow other = flow_;
  other.attachment.tenant = TenantId{99};
  Attach(IssueToken(other));
  EXPECT_FALSE(IsDelivered(delivery));
  EXPECT_EQ(GetDropCount("wrong_recipient"), 1);
  EXPECT_TRUE(agent_->DetachVm(flow_.attachment.vm).ok());
  EXPECT_FALSE(IsDelivered(delivery));
  EXPECT_TRUE(absl::IsNotFound(agent_->DetachVm(flow_.attachment.vm)));
}

TEST_F(HostAgentTest, FloodOfFirstPacketsSparesTheVmsOtherFlows) {
  config_.vm_limits = {.packet_rate = 1000, .first_packet_rate = 100};
  StartAgent();
  for (uint16_t port = 1; port <= 300; ++port) {
    SendFromVm(BuildPacketFromPort(port, port % 2 == 0 ? Protocol::kTcp : Protocol::kUdp));
  }
  EXPECT_EQ(TakePackets().size(), 100);
  SendFromVm(BuildPacketFromPort(1), 400);
  SendFromVm(flow_.BuildOutboundPacket(), 600);
  EXPECT_EQ(TakePackets().size(), 900);
  EXPECT_EQ(GetDropCount("vm_rate_limited"), 300);
  RunFor(100ms);
  SendFromVm(flow_.BuildOutboundPacket(), 600);
  EXPECT_EQ(TakePackets().size(), 100);
}

TEST_F(HostAgentTest, IdleFlowIsNewOnlyAfterItsSessionHasExpired) {
  config_.vm_limits = {.first_packet_rate = 100};
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp}) {
    StartAgent();
    EXPECT_EQ(SendOnFlows(500, {.protocol = protocol}), 100);
    RunFor(19s);
    EXPECT_EQ(SendOnFlows(70, {.protocol = protocol}), 70);
    RunFor(19s);
    EXPECT_EQ(SendOnFlows(500, {.protocol = protocol}), 170);
  }
}

TEST_F(HostAgentTest, NextAgentKnowsOnlyTheFlowsOfTheSameAttachment) {
  config_.vm_limits = {.first_packet_rate = 100};
  for (const int expected_count : {100, 200}) {
    StartAgent();
    keeps_tables_ = true;
    EXPECT_EQ(SendOnFlows(300, {.protocol = Protocol::kUdp}), expected_count);
    RunFor(1s);
  }
  TestFlow moved_flow = flow_;
  ++moved_flow.attachment.move_counter;
  CreateAgent();
  Attach(IssueToken(moved_flow));
  EXPECT_EQ(SendOnFlows(300, {.protocol = Protocol::kUdp}), 100);
}

TEST_F(HostAgentTest, FragmentedFirstPacketsCountAsNewFlows) {
  config_.vm_limits = {.first_packet_rate = 100};
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp, Protocol::kTcp}) {
    StartAgent();
    EXPECT_EQ(SendOnFlows(300, {.protocol = protocol, .tcp_flags = packet::tcp::kSyn}, 3000), 100);
  }
}

TEST_F(HostAgentTest, FirstFragmentWithoutTcpFlagsCountsAsANewFlow) {
  config_.vm_limits = {.first_packet_rate = 100};
  StartAgent();
  packet::PacketSpec spec{.tcp_flags = packet::tcp::kSyn};
  spec.ip_options.assign(40, 1);
  EXPECT_EQ(SendOnFlows(300, spec, 0, /*mtu=*/68), 100);
}

TEST_F(HostAgentTest, FragmentsOfEstablishedFlowsPassAtTheLimit) {
  config_.vm_limits = {.first_packet_rate = 100};
  StartAgent();
  ASSERT_EQ(SendOnFlows(100, {.protocol = Protocol::kUdp}), 100);
  EXPECT_EQ(SendOnFlows(300, {.protocol = Protocol::kUdp}, 3000), 100);
  EXPECT_EQ(SendOnFlows(300, {.tcp_flags = packet::tcp::kAck}, 3000), 300);
}

TEST_F(HostAgentTest, FullShareRefusesAndCountsOnlySyns) {
  config_.vm_limits.flow_count = 100;
  StartAgent();
  EXPECT_EQ(SendOnFlows(300, {.tcp_flags = packet::tcp::kSyn}), 100);
  EXPECT_EQ(SendOnFlows(300, {.tcp_flags = packet::tcp::kAck}), 300);
  EXPECT_EQ(SendOnFlows(300, {.protocol = Protocol::kUdp}), 300);
  EXPECT_EQ(GetDropCount("vm_flow_limit"), 200);
}

TEST_F(HostAgentTest, NoticeFollowsTheRedirectAndItsAckErasesTheEntry) {
  SendFromVm(flow_.BuildOutboundPacket({.tcp_flags = packet::tcp::kSyn}));
  SendRedirect(SliceId{7});
  RunFor(2s);
  timeouts_.tcp_opening_ms = 1000;
  RunFor(1300ms);
  EXPECT_THAT(notice_slices_, ElementsAre(SliceId{7}));
  EXPECT_EQ(agent_->GetStatus().flow_count, 0);
}

TEST_F(HostAgentTest, SupersededAttachmentSendsNoNotice) {
  SendFromVm(flow_.BuildOutboundPacket({.tcp_flags = packet::tcp::kSyn}));
  hello_answer_ = MessageType::kSuperseded;
  RunFor(70s);
  EXPECT_THAT(notice_slices_, testing::IsEmpty());
}

TEST_F(HostAgentTest, AnswersToProbesHaveTheirOwnRateLimit) {
  config_.vm_limits = {.packet_rate = 100};
  StartAgent();
  for (int index = 0; index < 300; ++index) SendReachabilityQuery(flow_.BuildOutboundPacket(), 0s);
  RunFor(1ms);
  EXPECT_EQ(TakePackets().size(), 100);
  SendFromVm(flow_.BuildOutboundPacket(), 100);
  EXPECT_EQ(TakePackets().size(), 100);
  EXPECT_EQ(GetDropCount("vm_rate_limited"), 0);
}

TEST_F(HostAgentTest, BusyHostUsesOneRouterAndSendsFewProbes) {
  probe_count_ = 0;
  for (uint16_t port = 1; port <= 500; ++port) {
    SendFromVm(BuildPacketFromPort(port));
    RunFor(2ms);
  }
  EXPECT_EQ(routers_[kFirstChoice].packets.size(), 500);
  EXPECT_LT(std::exchange(probe_count_, 0), 50);
  RunFor(1s);
  EXPECT_LE(probe_count_, 5);
  EXPECT_EQ(TakePackets().size(), 500);
}

TEST_F(HostAgentTest, PrefersTheRouterWithMoreRoutesAndThenOneThatIsNotImpaired) {
  const auto uses_first_choice = [&] {
    RunFor(600ms);
    TakePackets();
    SendFromVm(flow_.BuildOutboundPacket());
    return !routers_[kFirstChoice].packets.empty();
  };
  routers_[kFirstChoice].is_impaired = true;
  EXPECT_FALSE(uses_first_choice());
  routers_[kFirstChoice].route_count = 2;
  EXPECT_TRUE(uses_first_choice());
  routers_[kFirstChoice] = {.route_count = 0};
  EXPECT_FALSE(uses_first_choice());
}

TEST_F(HostAgentTest, LossOrRemovalOfARouterLosesNoPacket) {
  for (const bool is_removed : {false, true}) {
    for (uint16_t port = 1; port <= 400; ++port) {
      if (port == 100) routers_[kFirstChoice].is_alive = false;
      if (port == 110 && is_removed) agent_->SetRouters(std::span(config_.routers).first(1));
      SendFromVm(BuildPacketFromPort(port));
      RunFor(1ms);
    }
    std::set<uint16_t> ports;
    const std::vector<Buffer> packets = TakePackets();
    for (Buffer datagram : packets) {
      EXPECT_LT(LoadUnaligned<tunnel::HopHeader>(datagram.data()).age_us, 45'000);
      EXPECT_EQ(shard_.ProcessDatagram(now_, datagram).outcome, Counter::kPassedToWorker);
      ports.insert(
          packet::ParsePacket(Bytes(datagram).subspan(sizeof(AttachedHeader))).flow_source.port);
    }
    EXPECT_EQ(ports.size(), 400);
    EXPECT_LE(packets.size(), 425);  // Only the last round before the failure is duplicated.
    if (is_removed) break;
    EXPECT_EQ(agent_->GetStatus().links.links.at(kFirstChoice).state, wire::LinkState::kDown);
    routers_[kFirstChoice].is_alive = true;
    RunFor(550ms);
    EXPECT_EQ(agent_->GetStatus().links.links.at(kFirstChoice).state, wire::LinkState::kUp);
  }
}

class HostReplayTest : public HostAgentTest {
 protected:
  static constexpr uint8_t kAck = packet::tcp::kAck;
  static constexpr uint8_t kFinAck = packet::tcp::kFin | kAck;

  // Opens a connection whose request is acknowledged, within one unconfirmed round.
  HostReplayTest() {
    SendSegment(packet::tcp::kSyn, 99, 0);
    DeliverSegment(packet::tcp::kSyn | kAck, 499, 100);
    SendSegment(kAck, 100, 500);
    SendSegment(kAck, 100, 500, "request");
    DeliverSegment(kAck, 500, 107);
  }

  PacketBuffer SendSegment(uint8_t flags, uint32_t sequence, uint32_t ack,
                           const std::string& payload = "") {
    const PacketBuffer segment = flow_.BuildOutboundPacket(
        {.tcp_flags = flags, .sequence = sequence, .ack = ack, .payload = payload});
    SendFromVm(segment);
    return segment;
  }
  void DeliverSegment(uint8_t flags, uint32_t sequence, uint32_t ack) {
    const tunnel::MacKey key = tunnel::DeriveAttachmentKey(
        cluster_keys_[0].attachment_key, flow_.attachment, flow_.binding.inside_address);
    Buffer delivery;
    tunnel::AppendAttachedDatagram(
        Type::kDelivery, LoadUnaligned<AttachedHeader>(MakeDelivery().data()), key,
        packet::BuildPacket({.source = flow_.binding.GetRemoteEndpoint(),
                             .destination = flow_.binding.GetInsideEndpoint(),
                             .tcp_flags = flags,
                             .sequence = sequence,
                             .ack = ack}),
        delivery);
    EXPECT_TRUE(IsDelivered(delivery));
  }
  std::vector<PacketBuffer> CrashRouterAndTakeCopies() {
    TakePackets();
    routers_[kFirstChoice].is_alive = false;
    replies_.clear();
    RunFor(100ms);
    std::vector<PacketBuffer> copies;
    for (const Buffer& datagram : TakePackets()) {
      copies.emplace_back(datagram.begin() + sizeof(AttachedHeader), datagram.end());
    }
    return copies;
  }
  std::vector<PacketBuffer> CrashRouterAndTakeData() {
    std::vector<PacketBuffer> copies = CrashRouterAndTakeCopies();
    std::erase_if(copies,
                  [](Bytes copy) { return packet::ParsePacket(copy).GetPayload().empty(); });
    return copies;
  }
  PacketBuffer SendNextRequest() {
    SendSegment(packet::tcp::kSyn, 999, 0);
    DeliverSegment(packet::tcp::kSyn | kAck, 4999, 1000);
    return SendSegment(kAck, 1000, 5000, "request");
  }
};

TEST_F(HostReplayTest, ReplaysAllButTheAcknowledgedDataOfAnOpenConnection) {
  const PacketBuffer data = SendSegment(kAck, 107, 500, "more");
  const PacketBuffer syn = flow_.BuildOutboundPacket(
      {.tcp_flags = packet::tcp::kSyn, .sequence = 99, .ack = 0, .payload = ""});
  const PacketBuffer ack =
      flow_.BuildOutboundPacket({.tcp_flags = kAck, .sequence = 100, .ack = 500, .payload = ""});
  EXPECT_THAT(CrashRouterAndTakeCopies(), ElementsAre(syn, ack, data));
}

TEST_F(HostReplayTest, ReplaysOnlyTheCloseOfAFinishedConnection) {
  const PacketBuffer fin = SendSegment(kFinAck, 107, 500);
  DeliverSegment(kFinAck, 500, 108);
  const PacketBuffer last_ack = SendSegment(kAck, 108, 501);
  EXPECT_THAT(CrashRouterAndTakeCopies(), ElementsAre(fin, last_ack));
}

TEST_F(HostReplayTest, ReplaysTheUnacknowledgedDataOfAnAbortedConnection) {
  const PacketBuffer data = SendSegment(kAck, 107, 500, "more");
  const PacketBuffer reset = SendSegment(packet::tcp::kRst | kAck, 111, 500);
  EXPECT_THAT(CrashRouterAndTakeCopies(), ElementsAre(data, reset));
}

TEST_F(HostReplayTest, ReplaysNoAcknowledgedDataThatSharesASegmentWithTheFin) {
  SendSegment(kFinAck, 107, 500, "more");
  DeliverSegment(kFinAck, 500, 112);
  const PacketBuffer last_ack = SendSegment(kAck, 112, 501);
  EXPECT_THAT(CrashRouterAndTakeCopies(), ElementsAre(last_ack));
}

TEST_F(HostReplayTest, ReplaysOnlyTheLatestRequestOfAReusedTuple) {
  SendSegment(packet::tcp::kRst | kAck, 107, 500);
  const PacketBuffer request = SendNextRequest();
  EXPECT_THAT(CrashRouterAndTakeData(), ElementsAre(request));
}

// Later segments would overtake one that a lookup has to relay.
TEST_F(HostAgentTest, RestartedAgentSendsItsWholeBacklogToSlicesWithoutAnyAnswer) {
  constexpr int kSegmentCount = 263'000;
  environment_.report_map = [&](const auto& map) { environment_.saved_map = map; };
  StartAgent();
  map_server_ = {};
  CreateAgent();
  ASSERT_TRUE(agent_->AttachVm(IssueToken(flow_)).ok());
  SendFromVm(flow_.BuildOutboundPacket(), kSegmentCount);
  const auto has_slice = [](const Buffer& datagram) {
    return LoadUnaligned<tunnel::HopHeader>(datagram.data()).slice != tunnel::kAnySlice;
  };
  EXPECT_EQ(std::ranges::count_if(TakePackets(), has_slice), kSegmentCount);
}

TEST_F(HostAgentTest, SavedMapYieldsToAnotherOfTheSameVersion) {
  environment_.saved_map = *placement::CreateFirstMap(placement::MakeSlices(5), {});
  StartAgent();
  EXPECT_EQ(agent_->maps().map()->slices().size(), 1);
}

// A known issue. A restore returns to the first map, and a change then reuses the host's version.
TEST_F(HostAgentTest, RunningHostLeavesALostMapWhoseVersionIsReusedAtOnce) {
  const placement::MapPointer backup = map_;
  const auto adopts_map_after_restore = [&](Duration change_delay, size_t slice_count) {
    map_server_ = {};
    SetMap(backup);
    RunFor(change_delay);
    SetMap(*placement::CreateNextMap(*backup, placement::MakeSlices(slice_count)));
    RunFor(10s);
    return agent_->maps().map()->slices().size() == slice_count;
  };
  ASSERT_TRUE(adopts_map_after_restore(0s, 2));
  ASSERT_TRUE(adopts_map_after_restore(6s, 3));
  const bool is_adopted = adopts_map_after_restore(1s, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_adopted), "is_adopted");
}

TEST_F(HostAgentTest, SendsEvenIfNoRouterHasAnswered) {
  for (Router& router : routers_) router.is_alive = false;
  StartAgent();
  RunFor(2s);
  EXPECT_EQ(GetState(), AttachmentState::kPending);
  for (Router& router : routers_) router.is_alive = true;
  SendFromVm(flow_.BuildOutboundPacket());
  EXPECT_EQ(TakePackets().size(), 1);
  RunFor(200ms);
  EXPECT_TRUE(agent_->GetStatus().is_ready);
}

TEST(CopyStoreTest, KeepsTheNewestCopiesWithinItsBound) {
  constexpr size_t kMaxByteCount = 1 << 20;
  CopyStore store;
  size_t discarded_count = 0;
  for (uint32_t index = 0; index < 3000; ++index) {
    discarded_count += store.AddCopy(Time(index * 1ms), Buffer(1000), kMaxByteCount);
  }
  const auto list_indexes = [&] {
    std::vector<uint64_t> indexes;
    store.VisitCopies(
        [&](Time send_time, Bytes) { indexes.push_back((send_time - Time()) / 1ms); });
    return indexes;
  };
  EXPECT_EQ(list_indexes().front(), discarded_count);
  EXPECT_EQ(list_indexes().size(), 3000 - discarded_count);
  EXPECT_THAT(list_indexes().size(), testing::AllOf(testing::Gt(900), testing::Lt(1049)));
  store.DiscardCopiesBefore(Time(2500ms));
  EXPECT_THAT(list_indexes().front(), testing::AllOf(testing::Gt(2300), testing::Le(2500)));
}

}  // namespace
}  // namespace shardnat::host
