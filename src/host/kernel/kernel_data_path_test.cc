// The host's programs between a real TAP device and a socket that plays routers and shards, behind
// links that segment. scripts/test-debian-kernel runs these on Linux 6.1.

#include "host/kernel/kernel_data_path.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <thread>

#include "base/concatenate.h"
#include "bpf/pin_directory.h"
#include "host/host_agent.h"
#include "io/udp_socket.h"
#include "os/clock.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/testing/network_namespace_fixture.h"
#include "os/testing/temporary_directory.h"
#include "packet/large_packet.h"
#include "packet/responses.h"
#include "packet/testing/packet_builder.h"
#include "placement/maglev.h"
#include "placement/testing/maps.h"
#include "wire/records.h"

namespace shardnat::host {
namespace {

using packet::PacketBuffer;
using packet::PacketSpec;
using packet::Protocol;
using testing::ElementsAreArray;
using tunnel::AttachedHeader;
using tunnel::Buffer;
using tunnel::Type;
namespace tcp = packet::tcp;

constexpr wire::Key kClusterKey{1};
constexpr VmId kVm{uint64_t{7} << 32};
constexpr Endpoint kListen{Ipv4Address::FromOctets(192, 0, 2, 1), 7398};
constexpr Endpoint kRouter{Ipv4Address::FromOctets(192, 0, 2, 2), 7400};
constexpr Endpoint kInside{Ipv4Address::FromOctets(10, 0, 0, 2), 5000};
constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};
constexpr size_t kHeadersSize = 40;
constexpr uint16_t kSegmentSize = 1300;

// struct virtio_net_hdr, and an Ethernet header.
struct TapHeaders {
  uint8_t flags = 0;
  uint8_t gso_type = 0;
  uint16_t header_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
  std::array<uint8_t, ETH_ALEN> destination{2, 0, 0xa9, 0xfe, 0, 1};
  std::array<uint8_t, ETH_ALEN> source{2, 0, 0, 0, 0, 7};
  uint16_t type = htobe16(ETH_P_IP);
};

bool WaitForInput(int descriptor, Duration timeout = 10s) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout / 1ms)) == 1;
}

// Discards the output of an agent, and keeps that of a native data path.
struct Recorder final : DatagramSender, EventSink, VmPacketSink {
  void Send(std::span<const DatagramTrain> trains) override {
    for (const DatagramTrain& train : trains) {
      for (Bytes rest = train.bytes; !rest.empty();) {
        const Bytes datagram = rest.first(std::min<size_t>(rest.size(), train.segment_size));
        rest = rest.subspan(datagram.size());
        datagrams.emplace_back(datagram.begin(), datagram.end());
      }
    }
  }
  void ReportEvent(Event /*event*/) override {}
  void WritePacket(VmId /*vm*/, Bytes /*packet*/) override { ++packet_count; }

  std::vector<Buffer> datagrams;
  size_t packet_count = 0;
};

class HostDevicesTest : public os::NetworkNamespaceFixture {
 protected:
  void SetUp() override {
    NetworkNamespaceFixture::SetUp();
    if (IsSkipped()) return;
    ASSERT_EQ(mount("bpf", pins_.GetPath().c_str(), "bpf", 0, nullptr), 0);
    fabric_namespace_ = os::CreateNetworkNamespace().value();
    const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), fabric_namespace_.Get());
    RunCommand("ip link add nic0 up type veth peer name port0 netns " + path);
    RunCommand("ip address add 192.0.2.1/24 dev nic0");
    RunCommand("ethtool -K nic0 tx off gro on");
    ASSERT_TRUE(os::RunInNetworkNamespace(path, [&] {
                  RunCommand("ip address add 192.0.2.2/24 dev port0");
                  RunCommand("ip link set port0 up");
                  RunCommand("ethtool -K port0 tx off");
                  fabric_.emplace(io::UdpSocket::Open({kRouter.address, 7401}).value());
                  return absl::OkStatus();
                }).ok());
    OpenTap("tap0");
    StartAgent();
    // The neighbors and the VM's MAC address are known afterwards.
    SendFromVm(BuildOutbound({.protocol = Protocol::kUdp}));
    ReceiveDatagrams(1);
  }
  void TearDown() override {
    umount2(pins_.GetPath().c_str(), MNT_DETACH);
    NetworkNamespaceFixture::TearDown();
  }

  // SendFromVm() and ReceiveAtVm() then use this device.
  void OpenTap(const std::string& name) {
    ifreq request{};
    std::ranges::copy(name, request.ifr_name);
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    tap_ = os::OpenFile("/dev/net/tun", O_RDWR).value();
    ASSERT_EQ(ioctl(tap_.Get(), TUNSETIFF, &request), 0);
    ASSERT_EQ(ioctl(tap_.Get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4), 0);
    RunCommand("ip link set " + name + " up");
  }
  void StartAgent(uint32_t flow_capacity = 4096) {
    StopAgent();
    const auto directory = bpf::OpenPinDirectory(pins_.GetPath() / "host",
                                                 KernelDataPath::GetLayoutName(flow_capacity));
    auto path = KernelDataPath::Load({directory.value(), flow_capacity, 2 << 20});
    ASSERT_EQ(path.status(), absl::OkStatus());
    path_ = *std::move(path);
    agent_ = CreateAgent(path_->tables(), path_->copies());
    ASSERT_EQ(path_->BindDevice(kVm, if_nametoindex("tap0"), {}), absl::OkStatus());
    path_->SetOutputInterface(RouterId{0}, if_nametoindex("nic0"));
    ASSERT_EQ(path_->ConnectOffloadDevice(), absl::OkStatus());
    ASSERT_EQ(path_->InstallProgram(if_nametoindex("nic0"), IngressRole::kUnderlay).status(),
              absl::OkStatus());
    ASSERT_EQ(path_->AttachXdp(if_nametoindex("nic0")), absl::OkStatus());
    ASSERT_EQ(path_->InstallProgram(if_nametoindex("tap0"), IngressRole::kVmDevice).status(),
              absl::OkStatus());
  }
  void EnableChecksumOffload() const {
    ASSERT_TRUE(os::RunInNetworkNamespace(os::GetDescriptorPath(fabric_namespace_), [] {
                  RunCommand("ethtool -K port0 tx on");
                  return absl::OkStatus();
                }).ok());
  }
  // Makes GRO wait for a stream's next segment, as it does while a NIC has a backlog.
  static void DelayGroFlush() {
    const os::TemporaryDirectory sysfs;
    ASSERT_EQ(mount("sysfs", sysfs.GetPath().c_str(), "sysfs", 0, nullptr), 0);
    std::ofstream(sysfs.GetPath() / "class/net/nic0/gro_flush_timeout") << 500'000'000;
    ASSERT_EQ(umount2(sysfs.GetPath().c_str(), MNT_DETACH), 0);
  }
  void StopAgent() {
    agent_.reset();
    path_.reset();
  }
  std::unique_ptr<HostAgent> CreateAgent(HostTables& tables, CopySource& copies) {
    auto agent = std::make_unique<HostAgent>(
        config_, HostEnvironment{.listen = kListen, .saved_map = map_}, Random(1), tables, copies,
        agent_output_, agent_output_, agent_output_);
    EXPECT_TRUE(agent->AttachVm(token_).ok());
    return agent;
  }

  static PacketBuffer BuildOutbound(PacketSpec spec, uint16_t port = kInside.port) {
    spec.source = {kInside.address, port};
    spec.destination = kRemote;
    return packet::BuildPacket(spec);
  }
  static PacketBuffer BuildInbound(PacketSpec spec, uint16_t port = kInside.port) {
    spec.source = kRemote;
    spec.destination = {kInside.address, port};
    return packet::BuildPacket(spec);
  }
  PacketBuffer BuildLargePacket(uint8_t flags = tcp::kAck) {
    std::string payload(20 * kSegmentSize + 7, 0);
    for (char& byte : payload) byte = static_cast<char>(random_());
    return BuildOutbound({.tcp_flags = flags, .sequence = 1000, .payload = payload});
  }
  static std::vector<Buffer> ListSegments(Bytes large) {
    std::vector<Buffer> segments;
    ForEachSegment(large, kSegmentSize,
                   [&](Bytes segment) { segments.emplace_back(segment.begin(), segment.end()); });
    return segments;
  }

  void SendFromVm(Bytes packet, const TapHeaders& headers = {}) const {
    const Buffer frame = ConcatenateBytes(wire::EncodeRecord(headers), packet);
    ASSERT_EQ(write(tap_.Get(), frame.data(), frame.size()), frame.size());
  }
  // Leaves the checksum to the device, and the segmentation too unless `segment_size` is 0.
  static TapHeaders PrepareOffload(MutableBytes packet, uint16_t segment_size) {
    const packet::Offload offload = packet::PrepareTcpOffload(packet, segment_size);
    return {1,
            segment_size != 0,
            ETH_HLEN + kHeadersSize,
            segment_size,
            static_cast<uint16_t>(ETH_HLEN + offload.checksum_start),
            offload.checksum_offset};
  }
  // Returns nothing after the timeout.
  Buffer ReceiveAtVm(Duration timeout = 10s) const {
    Buffer frame(1 << 17);
    if (!WaitForInput(tap_.Get(), timeout)) return {};
    frame.resize(read(tap_.Get(), frame.data(), frame.size()));
    const auto headers = LoadUnaligned<TapHeaders>(frame.data());
    EXPECT_EQ(headers.destination, TapHeaders().source);
    EXPECT_EQ(headers.source, TapHeaders().destination);
    // A checksum that is left to the guest must be that of the packet's transport header.
    if ((headers.flags & 1) != 0) {
      EXPECT_EQ(headers.checksum_start, ETH_HLEN + packet::ipv4::kMinHeaderSize);
    }
    return {frame.begin() + sizeof(headers), frame.end()};
  }

  Buffer MakeDatagram(Bytes body, Type type = Type::kDelivery,
                      tunnel::MessageType message_type = {}) const {
    Buffer datagram;
    tunnel::AppendAttachedDatagram(
        type,
        {.attachment = keys_.id,
         .stamp = {.send_time = ToCoarseTime(os::ReadClock()), .message_type = message_type}},
        keys_.tunnel_key, body, datagram);
    return datagram;
  }
  void SendToHost(Bytes train, size_t segment_size = 0, uint16_t port = kListen.port) {
    const auto size = static_cast<uint16_t>(segment_size == 0 ? train.size() : segment_size);
    fabric_->Send({{DatagramTrain{{kListen.address, port}, SocketIndex::kPrimary, size, train}}});
  }
  // Each must be authentic.
  std::vector<Buffer> ReceiveDatagrams(size_t count) {
    std::vector<Buffer> datagrams;
    while (datagrams.size() < count && WaitForInput(fabric_->GetDescriptor())) {
      batch_.ReadSocket(*fabric_, SocketIndex::kPrimary);
      for (const Datagram& datagram : batch_.GetDatagrams()) {
        const auto header = LoadUnaligned<AttachedHeader>(datagram.bytes.data());
        EXPECT_TRUE(IsAuthentic(header, keys_.tunnel_key, datagram.bytes.subspan(sizeof(header))));
        datagrams.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
      }
    }
    EXPECT_EQ(datagrams.size(), count);
    return datagrams;
  }
  static std::vector<Buffer> RemoveHeaders(std::vector<Buffer> datagrams) {
    for (Buffer& bytes : datagrams)
      bytes.erase(bytes.begin(), bytes.begin() + sizeof(AttachedHeader));
    return datagrams;
  }
  std::vector<Buffer> ReceiveBodies(size_t count) { return RemoveHeaders(ReceiveDatagrams(count)); }
  uint64_t GetDropCount(const std::string& reason) { return agent_->GetStatus().drops.at(reason); }

  Random random_{1};
  // The second router makes the data path keep copies.
  const HostConfig config_{
      .routers = {{RouterId{0}, kRouter}, {RouterId{1}, {kRouter.address, 7500}}},
      .host_keys = wire::DeriveNodeKeys({kClusterKey}, wire::PeerKind::kHost, 0),
      .link = {.max_packet_age = 1h},  // A busy machine can delay the test between two steps.
      .vm_limits = {.first_packet_rate = 4'000'000}};
  const tunnel::AttachmentToken token_ =
      tunnel::IssueToken(kClusterKey, {kVm, TenantId{1}, kInside.address}, kListen);
  const tunnel::AttachmentKeys keys_ = tunnel::UnwrapKeys(token_, config_.host_keys).value();
  const placement::MapPointer map_ =
      *placement::CreateFirstMap(placement::MakeSlices(9), {1, 2, 3});
  os::TemporaryDirectory pins_;
  os::FileDescriptor fabric_namespace_;
  std::optional<io::UdpSocket> fabric_;
  io::ReceiveBatch batch_;
  os::FileDescriptor tap_;
  Recorder agent_output_;
  std::unique_ptr<KernelDataPath> path_;
  std::unique_ptr<HostAgent> agent_;
};

TEST_F(HostDevicesTest, KernelSegmentsALargePacketAfterItsSignature) {
  StopAgent();
  for (const bool has_total_size : {true, false}) {
    PacketBuffer large = BuildLargePacket(tcp::kAck | tcp::kPsh | tcp::kFin);
    const std::vector<Buffer> expected = ListSegments(large);
    const TapHeaders headers = PrepareOffload(large, kSegmentSize);
    if (!has_total_size) {
      Store16(&large[packet::ipv4::kLengthOffset], 0);
      packet::StoreIpChecksum(large.data());
    }
    SendFromVm(large, headers);
    EXPECT_EQ(ReceiveBodies(expected.size()), expected);
  }
}

TEST_F(HostDevicesTest, PaddingIsRemovedAndAPartialChecksumCompleted) {
  const PacketBuffer expected = BuildOutbound({.payload = ""});
  PacketBuffer padded = expected;
  padded.resize(ETH_ZLEN - ETH_HLEN, 0xff);
  SendFromVm(padded);
  PacketBuffer partial = expected;
  const TapHeaders headers = PrepareOffload(partial, 0);
  SendFromVm(partial, headers);
  EXPECT_EQ(ReceiveBodies(2), std::vector(2, expected));
}

TEST_F(HostDevicesTest, DeliveriesReachTheTapDeviceMergedOnlyWithXdp) {
  const PacketBuffer large = BuildInbound(
      {.tcp_flags = tcp::kAck, .payload = std::string(AsStringView(BuildLargePacket()))});
  const std::vector<Buffer> segments = ListSegments(large);
  DelayGroFlush();
  for (const bool uses_xdp : {true, false}) {
    if (!uses_xdp) path_->DetachXdp(if_nametoindex("nic0"));
    Buffer train;
    for (const Buffer& segment : segments) train = ConcatenateBytes(train, MakeDatagram(segment));
    SendToHost(train, sizeof(AttachedHeader) + segments.front().size());
    Buffer payload;
    size_t packet_count = 0;
    for (; payload.size() < large.size() - kHeadersSize; ++packet_count) {
      const Buffer packet = ReceiveAtVm();
      ASSERT_GT(packet.size(), kHeadersSize);
      payload.insert(payload.end(), packet.begin() + kHeadersSize, packet.end());
    }
    EXPECT_THAT(payload, ElementsAreArray(Bytes(large).subspan(kHeadersSize)));
    EXPECT_EQ(packet_count < segments.size(), uses_xdp) << packet_count;
  }
  EXPECT_EQ(agent_->GetStatus().counters.at("packets_to_vms"), 2 * segments.size());
}

TEST_F(HostDevicesTest, ProgramsAnswerProbesAndQueriesWithoutAnAgent) {
  StopAgent();
  EnableChecksumOffload();
  for (const size_t size : {16, 21, 1396}) {
    Buffer body(size);
    for (uint8_t& byte : body) byte = random_();
    SendToHost(MakeDatagram(body, Type::kShardMessage, tunnel::MessageType::kPathProbe));
    EXPECT_THAT(Bytes(ReceiveBodies(1).at(0)).subspan(sizeof(Ipv4Address)), ElementsAreArray(body));
  }
  packet::ResponseBuffer buffer;
  const packet::FlowKey flow{{}, Protocol::kUdp, kInside, kRemote};
  SendToHost(MakeDatagram(packet::BuildReachabilityMessage(packet::IcmpError::kReachabilityQuery,
                                                           flow, SliceId{3}, buffer)));
  EXPECT_THAT(ReceiveBodies(1).at(0),
              ElementsAreArray(packet::BuildReachabilityMessage(
                  packet::IcmpError::kReachabilityAnswer, flow, SliceId{3}, buffer)));
}

TEST_F(HostDevicesTest, PartialChecksumOfADatagramDoesNotReachTheVm) {
  EnableChecksumOffload();
  const PacketBuffer packet = BuildInbound({.protocol = Protocol::kUdp, .payload = "reply"});
  SendToHost(MakeDatagram(packet));
  EXPECT_EQ(ReceiveAtVm(), packet);
}

TEST_F(HostDevicesTest, OtherDatagramsReachTheirSockets) {
  constexpr uint16_t kGenevePort = 6081;
  const Buffer delivery = MakeDatagram(BuildInbound({}));
  const Buffer message = MakeDatagram({}, Type::kShardMessage, tunnel::MessageType::kAccepted);
  for (const auto& [port, datagram] : {std::pair(kGenevePort, delivery), {kListen.port, message}}) {
    const io::UdpSocket socket = io::UdpSocket::Open({kListen.address, port}).value();
    SendToHost(datagram, 0, port);
    ASSERT_TRUE(WaitForInput(socket.GetDescriptor()));
    batch_.ReadSocket(socket, SocketIndex::kPrimary);
    EXPECT_THAT(batch_.GetDatagrams()[0].bytes, ElementsAreArray(datagram));
  }
}

TEST_F(HostDevicesTest, VmReachesNothingButTheGatewayAlsoAfterItsDetach) {
  const io::UdpSocket socket = io::UdpSocket::Open({{}, kRemote.port}).value();
  RunCommand("ip link set tap0 address 02:00:a9:fe:00:01");
  const PacketBuffer packet = packet::BuildPacket({.protocol = Protocol::kUdp,
                                                   .source = kInside,
                                                   .destination = {kListen.address, kRemote.port}});
  SendFromVm(ConcatenateBytes(Buffer{0, 5, 8, 0}, packet), {.type = htobe16(ETH_P_8021Q)});
  EXPECT_EQ(GetDropCount("unsupported_packet"), 1);
  ASSERT_TRUE(agent_->DetachVm(kVm).ok());
  SendFromVm(packet);
  EXPECT_EQ(GetDropCount("not_attached"), 1);
  EXPECT_FALSE(WaitForInput(socket.GetDescriptor(), 100ms));
  EXPECT_FALSE(WaitForInput(fabric_->GetDescriptor(), 0ms));
}

TEST_F(HostDevicesTest, NextAgentGetsTheQueuedPacketsWithCompleteChecksums) {
  const PacketBuffer expected = BuildOutbound({.payload = std::string(1400, 'x')});
  StopAgent();
  PacketBuffer partial = expected;
  const TapHeaders headers = PrepareOffload(partial, 0);
  SendFromVm(partial, headers);
  StartAgent();
  std::vector<Buffer> packets;
  path_->ReadEvents(
      [&](const AgentEvent&, Bytes packet) { packets.emplace_back(packet.begin(), packet.end()); });
  EXPECT_EQ(packets, std::vector(1, expected));
  path_->WritePacket(kVm, expected);
  EXPECT_EQ(ReceiveAtVm(), expected);
}

// The datagram has no checksum, and its payload ends with one that the device must finish.
TEST_F(HostDevicesTest, KernelFinishesATunneledChecksumBeforeTheCopy) {
  const PacketBuffer inner = BuildOutbound({.payload = "tunneled"});
  const auto build_outer = [](const PacketBuffer& payload) {
    PacketBuffer outer = BuildOutbound(
        {.protocol = Protocol::kUdp, .payload = std::string(payload.begin(), payload.end())});
    Store16(&outer[packet::ipv4::kMinHeaderSize + packet::udp::kChecksumOffset], 0);
    return outer;
  };
  PacketBuffer partial = inner;
  TapHeaders headers = PrepareOffload(partial, 0);
  headers.checksum_start += packet::ipv4::kMinHeaderSize + packet::udp::kHeaderSize;
  SendFromVm(build_outer(partial), headers);
  EXPECT_EQ(ReceiveBodies(1), std::vector(1, build_outer(inner)));
  Buffer last_copy;
  path_->copies().VisitCopies(RouterId{0}, std::nullopt, Time(), [&](Time, Bytes datagram) {
    last_copy.assign(datagram.begin() + sizeof(AttachedHeader), datagram.end());
  });
  EXPECT_EQ(last_copy, build_outer(inner));
}

TEST_F(HostDevicesTest, KernelTellsUdpFragmentationFromSegmentation) {
  constexpr uint8_t kFragmentationType = 3;
  PacketBuffer large =
      BuildOutbound({.protocol = Protocol::kUdp, .payload = std::string(3000, 'x')});
  SendFromVm(large, {1, kFragmentationType, ETH_HLEN + 28, 1200, ETH_HLEN + 20,
                     packet::udp::kChecksumOffset});
  std::vector<packet::PacketKind> kinds;
  while (kinds.size() < 3 && WaitForInput(path_->GetEventDescriptor())) {
    path_->ReadEvents([&](const AgentEvent& event, Bytes packet) {
      if (event.kind == AgentEvent::Kind::kVmPacket)
        kinds.push_back(packet::ParsePacket(packet).kind);
    });
  }
  EXPECT_EQ(kinds, std::vector(3, packet::PacketKind::kFragment));
}

TEST_F(HostDevicesTest, CopiesEqualTheNewestDatagrams) {
  std::vector<Buffer> sent;
  for (int index = 0; index < 100; ++index) {  // More than the ring holds.
    const bool is_large = index % 10 != 9;
    PacketBuffer packet = is_large ? BuildLargePacket() : BuildOutbound({});
    const TapHeaders headers = PrepareOffload(packet, is_large ? kSegmentSize : 0);
    SendFromVm(packet, headers);
    for (const Buffer& datagram : ReceiveDatagrams(is_large ? 21 : 1)) sent.push_back(datagram);
  }
  std::vector<Buffer> copies;
  path_->copies().VisitCopies(RouterId{0}, std::nullopt, Time(), [&](Time, Bytes datagram) {
    copies.emplace_back(datagram.begin(), datagram.end());
  });
  ASSERT_THAT(copies.size(), testing::AllOf(testing::Gt(1500), testing::Lt(sent.size())));
  EXPECT_TRUE(std::equal(copies.rbegin(), copies.rend(), sent.rbegin()));
  EXPECT_EQ(path_->copies().GetOverflowCount(), 1);
}

TEST_F(HostDevicesTest, FloodForTheAgentLeavesRoomInItsQueue) {
  const PacketBuffer oversize = BuildOutbound({.payload = std::string(1400, 'x')});
  for (size_t size = 0; size < kAgentQueueSize; size += oversize.size()) SendFromVm(oversize);
  size_t queued_size = 0;
  while (
      !path_->ReadEvents([&](const AgentEvent&, Bytes packet) { queued_size += packet.size(); })) {
  }
  EXPECT_LT(queued_size, kAgentQueueSize * 3 / 4);
  EXPECT_EQ(GetDropCount("agent_queue_full"),
            kAgentQueueSize / oversize.size() + 1 - queued_size / oversize.size());
}

TEST_F(HostDevicesTest, FloodForTheAgentCostsAnotherVmNoPacket) {
  const PacketBuffer oversize = BuildOutbound({.payload = std::string(1400, 'x')});
  for (size_t size = 0; size < kAgentQueueSize; size += oversize.size()) SendFromVm(oversize);
  const uint64_t flood_drop_count = GetDropCount("agent_queue_full");
  ASSERT_GT(flood_drop_count, 0);

  constexpr VmId kOtherVm{8};
  OpenTap("tap1");
  ASSERT_EQ(agent_->AttachVm(
                tunnel::IssueToken(kClusterKey, {kOtherVm, TenantId{2}, kInside.address}, kListen)),
            absl::OkStatus());
  ASSERT_EQ(path_->BindDevice(kOtherVm, if_nametoindex("tap1"), {}), absl::OkStatus());
  ASSERT_EQ(path_->InstallProgram(if_nametoindex("tap1"), IngressRole::kVmDevice).status(),
            absl::OkStatus());
  // Together the bursts exceed the queue, so its share must shrink as the agent reads.
  constexpr size_t kBurstCount = 8;
  constexpr size_t kBurstSize = 2000;
  size_t read_count = 0;
  for (size_t burst = 0; burst < kBurstCount; ++burst) {
    for (size_t count = 0; count < kBurstSize; ++count) SendFromVm(oversize);
    while (!path_->ReadEvents([&](const AgentEvent& event, Bytes /*packet*/) {
      read_count += event.packet.id.attachment.vm == kOtherVm;
    })) {
    }
  }
  EXPECT_EQ(read_count, kBurstCount * kBurstSize);
  EXPECT_EQ(GetDropCount("agent_queue_full"), flood_drop_count);
}

TEST_F(HostDevicesTest, NewProgramsAndNewTablesLoseNoPacket) {
  std::atomic<int> exchange_count = 0;
  std::jthread traffic([&](const std::stop_token& token) {
    for (; !token.stop_requested() && !HasFailure(); ++exchange_count) {
      SendFromVm(BuildOutbound({.protocol = Protocol::kUdp}));
      ReceiveDatagrams(1);
      SendToHost(MakeDatagram(BuildInbound({.protocol = Protocol::kUdp})));
      EXPECT_FALSE(ReceiveAtVm().empty());
    }
  });
  SendFromVm(Buffer(20), {.type = 0});
  StartAgent();
  EXPECT_EQ(GetDropCount("unsupported_packet"), 1);
  StartAgent(/*flow_capacity=*/8192);
  EXPECT_EQ(GetDropCount("unsupported_packet"), 0);
  const int end_count = exchange_count + 10;
  while (exchange_count < end_count && !HasFailure()) std::this_thread::yield();
}

// An agent replaces one program at a time, and may be killed between the two.
TEST_F(HostDevicesTest, XdpProgramOfOldTablesDeliversNothingToTheNextVmOfASlot) {
  VmId other_vm{1};
  while (GetCandidateSlot(other_vm, 0) != GetCandidateSlot(kVm, 0)) {
    other_vm = VmId{ToNumber(other_vm) + 1};
  }
  const PacketBuffer packet = BuildInbound({.protocol = Protocol::kUdp});
  StopAgent();
  const auto directory =
      bpf::OpenPinDirectory(pins_.GetPath() / "host", KernelDataPath::GetLayoutName(8192));
  path_ = KernelDataPath::Load({directory.value(), 8192, 2 << 20}).value();
  agent_ = CreateAgent(path_->tables(), path_->copies());
  ASSERT_EQ(agent_->DetachVm(kVm), absl::OkStatus());
  ASSERT_EQ(agent_->AttachVm(
                tunnel::IssueToken(kClusterKey, {other_vm, TenantId{2}, kInside.address}, kListen)),
            absl::OkStatus());
  OpenTap("tap1");
  ASSERT_EQ(path_->BindDevice(other_vm, if_nametoindex("tap1"), {}), absl::OkStatus());
  ASSERT_EQ(path_->InstallProgram(if_nametoindex("nic0"), IngressRole::kUnderlay).status(),
            absl::OkStatus());
  SendToHost(MakeDatagram(packet));
  EXPECT_EQ(ReceiveAtVm(300ms), Buffer());
  EXPECT_EQ(agent_->GetStatus().counters.at("packets_to_vms"), 0);
}

TEST_F(HostDevicesTest, TableStaysConsistentWhileCpusInsertAndTheAgentErases) {
  FlowStore flows(path_->tables(), config_.vm_limits.flow_count, 0);
  std::atomic<int> running_count = 3;
  std::vector<std::jthread> senders;
  for (int seed = running_count; seed > 0; --seed) {
    senders.emplace_back([&, random = Random(seed)]() mutable {
      for (const Time end = os::ReadClock() + 1s; os::ReadClock() < end;) {
        SendFromVm(BuildOutbound({.protocol = Protocol::kUdp}, 1 + random.DrawBelow(300)));
      }
      --running_count;
    });
  }
  size_t erased_count = 0;
  while (running_count > 0) {
    flows.VisitEntries([&](const FlowSnapshot& entry) { erased_count += flows.EraseEntry(entry); });
  }
  EXPECT_GT(erased_count, 100);
  for (uint16_t port = 1; port <= 300; ++port) {
    SendFromVm(BuildOutbound({.protocol = Protocol::kUdp}, port));
  }
  std::multiset<Tuple> tuples;
  flows.VisitEntries([&](const FlowSnapshot& entry) {
    EXPECT_EQ(flows.FindEntry(entry.id).value().revision, entry.revision);
    tuples.insert(entry.id.tuple);
  });
  EXPECT_EQ(tuples.size(), 300);
  EXPECT_EQ(flows.header().entry_count, 300);
  EXPECT_LE(flows.header().used_count, 304);
  EXPECT_EQ(GetDropCount("data_path_failed"), 0);
}

// The compiler for BPF has miscompiled such headers before.
TEST_F(HostDevicesTest, ProgramsDecideAsTheNativeDataPathDoes) {
  HostTables tables(4096);
  Recorder output;
  PacketForwarder native(tables, 1 << 20, output, output, [](const AgentEvent&, Bytes) {});
  const std::unique_ptr<HostAgent> native_agent = CreateAgent(tables, native);
  native.ForwardVmPacket(os::ReadClock(), kVm, BuildOutbound({.protocol = Protocol::kUdp}));
  native.Flush();
  constexpr std::array<uint8_t, 6> kFlags = {tcp::kSyn, tcp::kSyn | tcp::kAck, tcp::kAck,
                                             tcp::kAck, tcp::kFin | tcp::kAck, tcp::kRst};
  for (int index = 0; index < 4000 && !HasFailure(); ++index) {
    // Each port is used so briefly that the two clock readings make no difference.
    const uint16_t port = 1 + index / 8;
    const PacketSpec spec{.protocol = std::array{Protocol::kTcp, Protocol::kTcp, Protocol::kUdp,
                                                 Protocol::kIcmp}[port % 4],
                          .tcp_flags = kFlags.at(random_.DrawBelow(kFlags.size())),
                          .sequence = static_cast<uint32_t>(random_.DrawBelow(3)),
                          .ack = static_cast<uint32_t>(random_.DrawBelow(3)),
                          .payload = std::string(random_.DrawBelow(2), 'x')};
    const bool is_outbound = random_.DrawBelow(2) == 0;
    Buffer bytes = is_outbound ? BuildOutbound(spec, port) : MakeDatagram(BuildInbound(spec, port));
    if (random_.DrawBelow(8) == 0) bytes.at(random_.DrawBelow(bytes.size())) ^= 1;
    output.datagrams.clear();
    if (is_outbound) {
      SendFromVm(bytes);
      native.ForwardVmPacket(os::ReadClock(), kVm, bytes);
      native.Flush();
      if (output.datagrams.empty()) continue;
      const Buffer actual = ReceiveDatagrams(1).at(0);
      const auto describe = [](Bytes datagram) {
        const auto header = LoadUnaligned<AttachedHeader>(datagram.data());
        return std::tuple(header.hop.slice, header.stamp.message_type, header.stamp.map_version,
                          Buffer(datagram.begin() + sizeof(header), datagram.end()));
      };
      EXPECT_EQ(describe(actual), describe(output.datagrams.at(0))) << index;
      continue;
    }
    // The sentinel shows that the kernel has finished. It can overtake a segment that GRO holds.
    const PacketBuffer sentinel = BuildInbound({.protocol = Protocol::kUdp, .payload = "sentinel"});
    output.packet_count = 0;
    for (const Buffer& datagram : {bytes, MakeDatagram(sentinel)}) {
      SendToHost(datagram);
      native.ForwardDatagram(os::ReadClock(), kRouter, datagram);
    }
    int sentinel_count = 0;
    for (size_t count = 0; count < output.packet_count; ++count) {
      sentinel_count += ReceiveAtVm() == sentinel ? 1 : 0;
    }
    EXPECT_EQ(sentinel_count, 1) << index;
  }
  EXPECT_EQ(agent_->GetStatus().drops, native_agent->GetStatus().drops);
  EXPECT_EQ(agent_->GetStatus().counters, native_agent->GetStatus().counters);
  const FlowStore kernel_flows(path_->tables(), 1, 0);
  std::set<FlowPhase> phases;
  FlowStore(tables, 1, 0).VisitEntries([&](const FlowEntry& entry) {
    EXPECT_EQ(kernel_flows.FindEntry(entry.id).value().GetPhase(), entry.GetPhase());
    phases.insert(entry.GetPhase());
  });
  EXPECT_EQ(phases.size(), 4);
}

}  // namespace
}  // namespace shardnat::host
