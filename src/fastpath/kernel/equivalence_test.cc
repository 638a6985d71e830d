// Sends the same seeded packets through the XDP program, the same header compiled natively, and the
// worker's parser and translator, while the sessions change.

#include <gtest/gtest.h>
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <sched.h>

#include "fastpath/kernel/testing/test_frames.h"
#include "fastpath/native_fast_path.h"
#include "fastpath/testing/test_worker.h"
#include "nat/translator.h"
#include "os/clock.h"
#include "os/scheduling.h"
#include "os/testing/network_namespace_fixture.h"
#include "packet/rewrite.h"

namespace shardnat::fastpath {
namespace {

using packet::PacketBuffer;
using packet::Protocol;
using tunnel::Buffer;
namespace ipv4 = packet::ipv4;
namespace tcp = packet::tcp;

constexpr uint32_t kFlowCount = 24;
constexpr tunnel::PathIndex kPath = tunnel::GetRouterPath(kTestRouter);

struct Input {
  Buffer bytes;
  bool is_datagram = true;
};

struct Record {
  bpf::RecordType type;
  Buffer body;

  bool operator==(const Record&) const = default;
};

Buffer CopyBytes(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

template <typename Value>
Buffer CopyObject(const Value& value) {
  return CopyBytes({reinterpret_cast<const uint8_t*>(&value), sizeof(value)});
}

class EquivalenceTest : public os::NetworkNamespaceFixture,
                        public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    NetworkNamespaceFixture::SetUp();
    if (IsSkipped()) return;
    Random kernel_random(GetParam());
    absl::StatusOr<KernelFastPath> path = LoadTestFastPath(config_, kernel_random);
    ASSERT_TRUE(path.ok()) << path.status();
    kernel_.emplace(*std::move(path));
    workers_[0].emplace(kernel_->tables(), 0);
    workers_[1].emplace(native_tables_, 0);
    for (const TableSet& tables : {kernel_->tables(), native_tables_}) {
      AdmissionCredits& credits = tables.GetEntry<AdmissionEntry>(0)->credits;
      credits.SetLimit(0);
      while (credits.TryTakeCredit(GetFlow(0).binding.tenant)) {
      }
    }
  }

  bool DrawChance(uint64_t denominator) { return random_.DrawBelow(denominator) == 0; }

  static TestFlow GetFlow(uint32_t number) {
    constexpr std::array kProtocols = {Protocol::kTcp, Protocol::kUdp, Protocol::kTcp,
                                       Protocol::kIcmp};
    return {number, kProtocols[number % kProtocols.size()], SliceId{0}, /*vm_count=*/10};
  }

  void ChangeTables() {
    const uint32_t number = random_.DrawBelow(kFlowCount);
    const SessionMode mode = DrawChance(3) ? SessionMode::kPassToWorker : SessionMode::kTranslate;
    const bool has_lease = !DrawChance(20);
    const bool is_complete = !DrawChance(5);
    const std::optional<nat::SessionId> previous_index = indexes_[number];
    for (std::optional<TestWorker>& worker : workers_) {
      if (previous_index) worker->sessions.RemoveSession(*previous_index);
      indexes_[number] = previous_index && mode == SessionMode::kPassToWorker
                             ? std::nullopt
                             : worker->AddSession(GetFlow(number), mode);
      worker->slice.SetLeaseEnd(has_lease ? kNever : Time());
      worker->slice.SetComplete(is_complete);
    }
  }

  packet::PacketSpec DrawSpec() {
    constexpr std::array<uint8_t, 6> kRareFlags = {
        tcp::kSyn, tcp::kSyn | tcp::kAck, tcp::kFin | tcp::kAck,
        tcp::kRst, tcp::kRst | tcp::kAck, 0xff};
    packet::PacketSpec spec{
        .tcp_flags = DrawChance(3) ? kRareFlags[random_.DrawBelow(kRareFlags.size())] : tcp::kAck,
        .sequence = static_cast<uint32_t>(random_()),
        .ack = static_cast<uint32_t>(random_()),
        .payload =
            std::string(random_.DrawBelow(DrawChance(4) ? 1461 : 10), static_cast<char>(random_())),
        .ttl = static_cast<uint8_t>(DrawChance(10) ? random_.DrawBelow(3) : 64),
        .tos = static_cast<uint8_t>(random_()),
        .ip_id = static_cast<uint16_t>(random_()),
        .dont_fragment = !DrawChance(3)};
    if (DrawChance(20)) spec.ip_options = {1, 1, 1, 1};
    if (DrawChance(2)) spec.tcp_options = {2, 4, static_cast<uint8_t>(random_.DrawBelow(8)), 0xb4};
    if (DrawChance(10)) spec.tcp_options.insert(spec.tcp_options.begin(), 1);
    return spec;
  }

  void CorruptHeaders(Buffer& bytes, size_t header_size) {
    if (DrawChance(10))
      bytes[random_.DrawBelow(std::min(bytes.size(), header_size))] ^= 1 << random_.DrawBelow(8);
    if (DrawChance(30))
      bytes.resize(std::max(ipv4::kMinHeaderSize, random_.DrawBelow(bytes.size())));
    if (DrawChance(30)) bytes.resize(bytes.size() + 6);  // Ethernet padding.
  }

  // Outside the kernel, the fast path's caller checks the source.
  bool IsForged(Bytes datagram) const {
    return kernel_->tables().shard().routers.IsForgedInbound(
        kTestRouterEndpoint.address, datagram.data(), datagram.data() + datagram.size());
  }

  Input DrawInput() {
    Input input;
    if (DrawChance(10)) {
      tunnel::AppendProbe(kPath, ++round_, GetTestKey().id, GetTestKey().probe_key, input.bytes);
      CorruptHeaders(input.bytes, sizeof(tunnel::Probe));
      return IsForged(input.bytes) ? DrawInput() : input;
    }
    const TestFlow flow = GetFlow(random_.DrawBelow(kFlowCount));
    const bool is_outbound = DrawChance(2);
    PacketBuffer bytes =
        is_outbound ? flow.BuildOutboundPacket(DrawSpec()) : flow.BuildInboundPacket(DrawSpec());
    const auto range = tunnel::GetSequenceRange(packet::ParsePacket(bytes));
    CorruptHeaders(bytes, ipv4::kMinHeaderSize + tcp::kMinHeaderSize);
    if (DrawChance(2) && ipv4::GetHeaderSize(bytes.data()) == ipv4::kMinHeaderSize) {
      packet::StoreIpChecksum(bytes.data());
    }
    if (!is_outbound && DrawChance(2)) return {bytes, /*is_datagram=*/false};
    input.bytes = is_outbound ? flow.EncapsulateOutbound(bytes, round_ - random_.DrawBelow(20))
                              : flow.EncapsulateInbound(bytes);
    if (is_outbound && range && bytes.size() >= tunnel::kRangeHeadersSize && DrawChance(2)) {
      auto header = LoadUnaligned<tunnel::AttachedHeader>(input.bytes.data());
      header.stamp.SetRange(*range);
      header.mac = tunnel::ComputeRangeMac(flow.GetLocation().key, header.stamp, bytes.data());
      StoreUnaligned(input.bytes.data(), header);
    }
    if (DrawChance(10)) {  // A copy of first data, or another shard's delivery.
      tunnel::AttachedHeader header{
          .hop = {.flags = tunnel::HopHeader::kCopyFlag, .slice = flow.binding.slice},
          .attachment = flow.attachment,
          .stamp = {.send_time = round_}};
      header.SetMarks({.is_first_data = is_outbound && flow.binding.protocol == Protocol::kTcp});
      input.bytes.clear();
      if (!is_outbound) {
        Store32(&bytes[ipv4::kDestinationOffset], flow.binding.inside_address.value);
        if (ipv4::GetHeaderSize(bytes.data()) == ipv4::kMinHeaderSize)
          packet::StoreIpChecksum(bytes.data());
      }
      tunnel::AppendAttachedDatagram(
          is_outbound ? tunnel::Type::kOutbound : tunnel::Type::kDelivery, header,
          flow.GetLocation().key, bytes, input.bytes);
    }
    auto hop = *tunnel::ReadHeader<tunnel::HopHeader>(input.bytes);
    hop.path = kPath;
    hop.round = round_ + 1;
    hop.packet_class = random_.DrawBelow(tunnel::kPacketClassCount);
    StoreUnaligned(input.bytes.data(), hop);
    CorruptHeaders(input.bytes, is_outbound ? sizeof(tunnel::AttachedHeader) : sizeof(hop));
    if (IsForged(input.bytes)) StoreUnaligned(input.bytes.data(), hop);
    return input;
  }

  // The kernel's clock affects its output only through the coarse time of a translated packet.
  Time GetKernelTime(Time start_time) const {
    for (const Session& session : kernel_->tables().GetTable<Session>().first(2 * kFlowCount)) {
      start_time =
          std::max(start_time,
                   Time(Duration(int64_t{session.last_packet_time} << tunnel::kCoarseTimeShift)));
    }
    return start_time;
  }

  void ExpectEqualToWorker(Bytes original, PacketBuffer translated, Direction direction) {
    PacketBuffer expected = CopyBytes(original);
    const packet::PacketView view = packet::ParsePacket(original);
    const bool is_outbound = direction == Direction::kOutbound;
    using Kind = packet::PacketKind;
    ASSERT_TRUE(view.kind == Kind::kTcp || view.kind == Kind::kUdp ||
                view.kind == (is_outbound ? Kind::kEchoRequest : Kind::kEchoReply));
    ASSERT_FALSE(nat::IsTtlExpired(view));
    expected.resize(view.bytes.size());
    for (uint32_t number = 0; number < kFlowCount; ++number) {
      const TestBinding binding = GetFlow(number).binding;
      if (!indexes_[number] || binding.protocol != view.flow_protocol) continue;
      const auto endpoints = std::pair(view.flow_source, view.flow_destination);
      if (is_outbound &&
          endpoints == std::pair(binding.GetInsideEndpoint(), binding.GetRemoteEndpoint())) {
        worker_translator_.TranslateOutbound(view, expected, binding.GetPublicEndpoint());
      } else if (!is_outbound &&
                 endpoints == std::pair(binding.GetRemoteEndpoint(), binding.GetPublicEndpoint())) {
        worker_translator_.TranslateInbound(view, expected, binding.GetInsideEndpoint());
      }
    }
    if (is_outbound && !view.HasDontFragment()) {  // The two have separate counters here.
      packet::ReplaceIpId(expected.data(), Load16(&translated[ipv4::kIdOffset]));
    }
    EXPECT_EQ(translated, expected);
  }

  static void ExpectDatagram(Bytes frame, Endpoint source, Endpoint destination, Bytes expected,
                             bool has_valid_checksums = true) {
    const packet::PacketView view = packet::ParsePacket(frame.subspan(ETH_HLEN));
    ASSERT_EQ(view.kind, packet::PacketKind::kUdp);
    EXPECT_EQ(packet::HasValidChecksums(view.bytes), has_valid_checksums);
    EXPECT_EQ(view.flow_source, source);
    EXPECT_EQ(view.flow_destination, destination);
    EXPECT_EQ(CopyBytes(view.GetPayload()), CopyBytes(expected));
    EXPECT_EQ(Load16(&view.bytes[ipv4::kMinHeaderSize + packet::udp::kLengthOffset]),
              view.GetTransportBytes().size());
  }

  // `output` is `input` after the native fast path has reached `verdict`.
  void ExpectFrame(const ProgramResult& result, const Input& input, Bytes output,
                   const Verdict& verdict) {
    const bool is_outbound = verdict.outcome == Counter::kOutboundTranslated;
    if (verdict.outcome == Counter::kProbeAnswered) {
      ExpectDatagram(result.frame, kTestShardEndpoint, kTestRouterEndpoint,
                     output.first(sizeof(tunnel::Probe)));
    } else if (is_outbound || verdict.outcome == Counter::kInboundTranslated ||
               verdict.outcome == Counter::kDeliveryRelayed) {
      const size_t offset = is_outbound ? sizeof(tunnel::AttachedHeader)
                                        : input.is_datagram * verdict.GetPacketOffset();
      const PacketBuffer translated = CopyBytes(output.subspan(offset, verdict.packet_size));
      if (is_outbound && verdict.hop.IsCopy() && verdict.delivery.GetMarks().is_first_data) {
        EXPECT_TRUE(packet::ParsePacket(translated).GetPayload().empty());
        EXPECT_EQ(result.frame.size(), ETH_HLEN + translated.size());
      } else if (!verdict.is_relayed) {
        ExpectEqualToWorker(Bytes(input.bytes).subspan(offset), translated,
                            is_outbound ? Direction::kOutbound : Direction::kInbound);
      }
      if (is_outbound) {
        EXPECT_EQ(CopyBytes(Bytes(result.frame).subspan(ETH_HLEN, translated.size())), translated);
      } else {
        Buffer delivery = CopyObject(verdict.delivery);
        delivery.insert(delivery.end(), translated.begin(), translated.end());
        // The checksum of a delivery is derived from that of its TCP segment.
        const bool is_tcp = packet::ParsePacket(translated).kind == packet::PacketKind::kTcp;
        ExpectDatagram(
            result.frame,
            GetWorkerEndpoint(kTestShardEndpoint, verdict.worker_index, SocketIndex::kPrimary),
            verdict.delivery.attachment.GetHostEndpoint(), delivery,
            !is_tcp || packet::HasValidChecksums(translated));
      }
    } else {
      EXPECT_EQ(result.action, verdict.outcome == Counter::kPassedToKernel ? XDP_PASS : XDP_DROP);
      return;
    }
    EXPECT_EQ(result.action, XDP_TX);
    EXPECT_EQ(CopyBytes(Bytes(result.frame).first(ETH_HLEN)),
              (Buffer{2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 0x08, 0x00}));
  }

  void ExpectRecords(const Input& input, const Verdict& verdict) {
    std::vector<Record> expected;
    if (verdict.outcome == Counter::kPassedToWorker) {
      expected.push_back(
          {input.is_datagram ? bpf::RecordType::kDatagram : bpf::RecordType::kPlainPacket,
           input.bytes});
    }
    std::vector<Record> records;
    bpf::WorkerQueue& queue =
        verdict.has_credit ? kernel_->GetFirstPacketQueue(0) : kernel_->GetQueue(0);
    queue.ReadRecords(10, [&](const bpf::RecordHeader& header, Bytes body) {
      records.push_back({header.type, CopyBytes(body)});
    });
    EXPECT_EQ(records, expected);
  }

  template <typename Entry>
  void ExpectEqualTables() const {
    // The rest of the sessions' array is never used.
    const size_t count = std::min<size_t>(native_tables_.GetTable<Entry>().size(), 2 * kFlowCount);
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(kernel_->tables().GetTable<Entry>().first(count)),
                                   std::as_bytes(native_tables_.GetTable<Entry>().first(count))));
  }

  void ComparePaths(const Input& input) {
    const Time start_time = os::ReadClock();
    // The two paths read different clocks, so no verdict may depend on one tick.
    const CoarseTime arrival_time =
        tunnel::ToCoarseTime(ToNanoseconds(start_time)) + (DrawChance(5) ? -100'000 : 100'000);
    for (const TableSet& tables : {kernel_->tables(), native_tables_}) {
      for (VmEntry& vm : tables.GetTable<VmEntry>()) vm.first_arrival_time = arrival_time;
    }
    const ProgramResult result = RunProgram(
        *kernel_, input.is_datagram ? BuildTunnelFrame(input.bytes) : BuildPlainFrame(input.bytes));
    Buffer output = input.bytes;
    const Time now = GetKernelTime(start_time);
    const Verdict verdict = input.is_datagram ? native_.ProcessDatagram(now, output)
                                              : native_.ProcessPlainPacket(now, output);
    SCOPED_TRACE(GetName(verdict.outcome));
    EXPECT_EQ(kernel_->tables().ReadCounter(verdict.outcome),
              native_tables_.ReadCounter(verdict.outcome));
    ExpectFrame(result, input, output, verdict);
    ExpectRecords(input, verdict);
    ExpectEqualTables<Session>();
    if (verdict.outcome == Counter::kRefusedWithoutCredit) ExpectEqualTables<AdmissionEntry>();
  }

  const Config config_{.session_capacity = kFlowCount,
                       .vm_capacity = 10,
                       .slice_capacity = 4,
                       .worker_packet_rate = 1'000'000'000};
  Random random_{static_cast<uint64_t>(GetParam())};
  nat::Arena arena_;
  const TableSet native_tables_ = TableSet::Allocate(config_, random_, arena_);
  NativeFastPath native_{native_tables_, 0};
  nat::Translator worker_translator_{nat::Settings(), [](Ipv4Address, Ipv4Address) { return 0; }};
  std::optional<KernelFastPath> kernel_;
  std::array<std::optional<TestWorker>, 2> workers_;
  std::array<std::optional<nat::SessionId>, kFlowCount> indexes_;
  tunnel::Round round_ = random_();
};

TEST_P(EquivalenceTest, KernelAndWorkerProduceTheSameBytesAndSessionState) {
  // The native path has the round counters of one CPU. A datagram with a corrupted round displaces
  // a count only on the CPU that receives it, so with several CPUs the echoes would differ.
  ASSERT_TRUE(kernel_->tables().ProvideEntry<VmEntry>(0));
  cpu_set_t original_cpus;
  ASSERT_EQ(sched_getaffinity(0, sizeof(original_cpus), &original_cpus), 0);
  ASSERT_TRUE(os::PinThreadToCpu(sched_getcpu()).ok());
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (DrawChance(10)) ChangeTables();
    ComparePaths(DrawInput());
  }
  ASSERT_EQ(sched_setaffinity(0, sizeof(original_cpus), &original_cpus), 0);
  for (const Counter outcome :
       {Counter::kOutboundTranslated, Counter::kInboundTranslated, Counter::kPassedToWorker,
        Counter::kPassedToKernel, Counter::kProbeAnswered, Counter::kMalformedDatagram,
        Counter::kUnauthenticDatagram, Counter::kStaleDatagram, Counter::kUnsupportedPacket,
        Counter::kUnsolicitedPacket, Counter::kRefusedWithoutCredit, Counter::kUnusableCopy,
        Counter::kDeliveryRelayed}) {
    EXPECT_GT(kernel_->tables().ReadCounter(outcome), 0) << GetName(outcome);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EquivalenceTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace shardnat::fastpath
