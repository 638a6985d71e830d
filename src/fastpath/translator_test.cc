#include "fastpath/translator.h"

#include <gtest/gtest.h>

#include <set>

#include "fastpath/native_fast_path.h"
#include "fastpath/shard_writer.h"
#include "fastpath/testing/test_worker.h"
#include "tunnel/keys.h"

namespace shardnat::fastpath {
namespace {

using packet::PacketBuffer;
using packet::PacketSpec;
using packet::Protocol;
using tunnel::Buffer;
namespace tcp = packet::tcp;

class TranslatorTest : public testing::Test {
 protected:
  Verdict Process(Buffer datagram) {
    output_ = std::move(datagram);
    return path_.ProcessDatagram(now_, output_);
  }
  Verdict SendOutbound(const TestFlow& flow, const PacketSpec& spec = {}, CoarseTime time = 0) {
    return Process(flow.EncapsulateOutbound(flow.BuildOutboundPacket(spec), time));
  }
  Verdict SendInbound(const TestFlow& flow, const PacketSpec& spec = {}) {
    return Process(flow.EncapsulateInbound(flow.BuildInboundPacket(spec)));
  }
  // The packet after a tunnel header of type Header in the last datagram.
  template <typename Header>
  PacketBuffer GetPacket() const {
    return {output_.begin() + sizeof(Header), output_.end()};
  }
  void ExpectOutcomes(const TestFlow& flow, Counter outbound, Counter inbound) {
    EXPECT_EQ(GetName(SendOutbound(flow).outcome), GetName(outbound));
    EXPECT_EQ(GetName(SendInbound(flow).outcome), GetName(inbound));
  }
  void ExpectTranslated(const TestFlow& flow) {
    ExpectOutcomes(flow, Counter::kOutboundTranslated, Counter::kInboundTranslated);
  }
  void ExpectPassedToWorker(const TestFlow& flow) {
    ExpectOutcomes(flow, Counter::kPassedToWorker, Counter::kPassedToWorker);
  }
  void SendOnPath(Buffer datagram, tunnel::Round round, uint8_t packet_class,
                  NativeFastPath& path) {
    auto hop = *tunnel::ReadHeader<tunnel::HopHeader>(datagram);
    hop.path = kPath;
    hop.round = round;
    hop.packet_class = packet_class;
    StoreUnaligned(datagram.data(), hop);
    path.ProcessDatagram(now_, datagram);
  }
  std::optional<tunnel::Probe> SendProbe(tunnel::Round round) {
    Buffer probe;
    tunnel::AppendProbe(kPath, round, GetTestKey().id, GetTestKey().probe_key, probe);
    if (Process(probe).outcome != Counter::kProbeAnswered) return std::nullopt;
    return tunnel::ReadHeader<tunnel::Probe>(output_);
  }

  static constexpr tunnel::PathIndex kPath = tunnel::GetRouterPath(RouterId{3});
  static constexpr uint32_t kBurstSize = 100;
  const Config config_{.worker_count = 2,
                       .session_capacity = 200,
                       .vm_capacity = 400,
                       .slice_capacity = 8,
                       .worker_packet_rate = 10 * kBurstSize};
  Time now_{1000s};
  Random random_{1};
  nat::Arena arena_;
  const TableSet tables_ = TableSet::Allocate(config_, random_, arena_);
  TestWorker worker_{tables_, 0};
  TestWorker other_worker_{tables_, 1};
  NativeFastPath path_{tables_, 0};
  const TestFlow flow_{1, Protocol::kTcp};
  const nat::SessionId index_ = *worker_.AddSession(flow_);
  Buffer output_;
};

TEST_F(TranslatorTest, PacketsOfASessionAreTranslatedBothWays) {
  const TestBinding& binding = flow_.binding;
  EXPECT_EQ(SendOutbound(flow_, {.payload = "request"}).outcome, Counter::kOutboundTranslated);
  EXPECT_EQ(GetPacket<tunnel::AttachedHeader>(),
            packet::BuildPacket({.source = binding.GetPublicEndpoint(),
                                 .destination = binding.GetRemoteEndpoint(),
                                 .payload = "request",
                                 .ttl = 63}));

  RaiseMapVersion(tables_, 5);
  RaiseMapVersion(tables_, 4);
  const Verdict verdict = SendInbound(flow_, {.payload = "response"});
  const PacketBuffer reply = GetPacket<tunnel::HopHeader>();
  EXPECT_EQ(reply, packet::BuildPacket({.source = binding.GetRemoteEndpoint(),
                                        .destination = binding.GetInsideEndpoint(),
                                        .payload = "response",
                                        .ttl = 63}));
  EXPECT_EQ(verdict.packet_size, reply.size());
  EXPECT_EQ(verdict.delivery.attachment, flow_.attachment);
  EXPECT_EQ(verdict.delivery.stamp.map_version, 5);
  EXPECT_TRUE(tunnel::IsAuthentic(verdict.delivery, flow_.GetLocation().key, reply));
}

TEST_F(TranslatorTest, EchoRequestIsTranslatedOutboundAndItsReplyInbound) {
  const TestFlow ping(2, Protocol::kIcmp);
  worker_.AddSession(ping);
  const TestBinding& binding = ping.binding;
  EXPECT_EQ(SendOutbound(ping, {.payload = "data"}).outcome, Counter::kOutboundTranslated);
  EXPECT_EQ(GetPacket<tunnel::AttachedHeader>(),
            packet::BuildPacket({.protocol = Protocol::kIcmp,
                                 .source = binding.GetPublicEndpoint(),
                                 .destination = binding.GetRemoteEndpoint(),
                                 .payload = "data",
                                 .ttl = 63}));
  EXPECT_EQ(SendInbound(ping, {.payload = "data"}).outcome, Counter::kInboundTranslated);
  EXPECT_EQ(GetPacket<tunnel::HopHeader>(),
            packet::BuildPacket({.protocol = Protocol::kIcmp,
                                 .source = binding.GetRemoteEndpoint(),
                                 .destination = binding.GetInsideEndpoint(),
                                 .icmp_type = packet::icmp::kEchoReply,
                                 .payload = "data",
                                 .ttl = 63}));
  EXPECT_EQ(SendOutbound(ping, {.icmp_code = 1}).outcome, Counter::kPassedToWorker);
  EXPECT_EQ(SendInbound(ping, {.icmp_code = 1}).outcome, Counter::kPassedToWorker);
}

// With the identifier 0, it has the ports of the session's echo requests.
TEST_F(TranslatorTest, OutboundEchoReplyIsNotTranslated) {
  TestFlow ping(2, Protocol::kIcmp);
  ping.binding.inside_port = 0;
  worker_.AddSession(ping);
  ExpectTranslated(ping);
  EXPECT_EQ(SendOutbound(ping, {.icmp_type = packet::icmp::kEchoReply}).outcome,
            Counter::kPassedToWorker);
}

TEST_F(TranslatorTest, OneSendersFloodLeavesTokensForOthersOfItsClass) {
  const auto make_lookup = [](uint32_t tenant) {
    Buffer datagram(200);
    StoreUnaligned(datagram.data(),
                   tunnel::SliceMessageHeader{.hop = {.type = tunnel::Type::kSliceMessage},
                                              .message_type = tunnel::MessageType::kLookup});
    StoreUnaligned(&datagram[sizeof(tunnel::SliceMessageHeader)],
                   tunnel::LookupHeader{.tenant = TenantId{tenant}});
    return datagram;
  };
  const auto make_fragment = [&](uint32_t source) {
    PacketBuffer bytes = flow_.BuildInboundPacket({});
    Store32(&bytes[packet::ipv4::kSourceOffset], source);
    Store16(&bytes[packet::ipv4::kFragmentFieldOffset], packet::ipv4::kMoreFragments);
    return flow_.EncapsulateInbound(bytes);
  };
  const auto count_admitted = [&](const Buffer& datagram) {
    uint32_t admitted_count = 0;
    for (uint32_t count = 0; count < 10 * kBurstSize; ++count) {
      admitted_count += Process(datagram).outcome == Counter::kPassedToWorker;
    }
    return admitted_count;
  };
  const auto expect_shares = [&](const auto& make_datagram) {
    uint32_t total_count = count_admitted(make_datagram(1));
    EXPECT_EQ(total_count, kBurstSize / 2);
    for (const uint32_t sender : {2, 3}) {
      const uint32_t admitted_count = count_admitted(make_datagram(sender));
      EXPECT_GT(admitted_count, 0);
      total_count += admitted_count;
    }
    EXPECT_LT(total_count, kBurstSize);
  };
  expect_shares(make_lookup);
  expect_shares(make_fragment);
  EXPECT_EQ(SendOutbound(flow_, {.tcp_flags = tcp::kSyn}).outcome, Counter::kPassedToWorker);
}

TEST_F(TranslatorTest, ScanReportsAVmOnceAfterDeliveriesAndNeverWithout) {
  const auto scan_entries = [&] {
    std::vector<tunnel::AttachmentId> attachments;
    for (int step = 0; step < 8; ++step) {
      now_ += VmWriter::kScanPeriod / 4;
      worker_.vms.ScanEntries(now_, [&](const auto& id) { attachments.push_back(id); });
    }
    return attachments;
  };
  SendOutbound(flow_);
  EXPECT_TRUE(scan_entries().empty());
  SendInbound(flow_);
  SendInbound(flow_);
  EXPECT_EQ(scan_entries(), std::vector{flow_.attachment});
}

TEST_F(TranslatorTest, DeliveryForARelayedHostGoesToTheRelay) {
  const Endpoint host = flow_.attachment.GetHostEndpoint();
  const Endpoint relay{{0x0a00'0009}, 7002};
  worker_.vms.SetRelay(host, relay);
  worker_.vms.ScanEntries(now_, [](const auto&) {});
  EXPECT_EQ(SendInbound(flow_).delivery_destination, relay);
  worker_.vms.SetRelay(host, std::nullopt);
  worker_.vms.ScanEntries(now_ + VmWriter::kScanPeriod, [](const auto&) {});
  EXPECT_EQ(SendInbound(flow_).delivery_destination, host);
}

TEST_F(TranslatorTest, OnlyAnAuthenticDeliveryIsRelayed) {
  const tunnel::AttachedHeader header = SendInbound(flow_).delivery;
  Buffer datagram(sizeof(header));
  StoreUnaligned(datagram.data(), header);
  datagram.insert(datagram.end(), output_.begin() + sizeof(tunnel::HopHeader), output_.end());
  const Verdict verdict = Process(datagram);
  EXPECT_EQ(verdict.outcome, Counter::kDeliveryRelayed);
  EXPECT_EQ(verdict.delivery_destination, flow_.attachment.GetHostEndpoint());
  EXPECT_EQ(verdict.GetPacketOffset() + verdict.packet_size, datagram.size());
  datagram[offsetof(tunnel::AttachedHeader, attachment.host_address)] ^= 1;
  EXPECT_EQ(Process(datagram).outcome, Counter::kUnauthenticDatagram);
}

TEST_F(TranslatorTest, PlainPacketIsTranslatedOnlyForASliceOfTheShard) {
  PacketBuffer reply = flow_.BuildInboundPacket();
  EXPECT_EQ(path_.ProcessPlainPacket(now_, reply).outcome, Counter::kInboundTranslated);
  reply = TestFlow(1, Protocol::kTcp, SliceId{2}).BuildInboundPacket();
  EXPECT_EQ(path_.ProcessPlainPacket(now_, reply).outcome, Counter::kPassedToKernel);
}

TEST_F(TranslatorTest, UncommittedSessionWaitsInTheWorker) {
  const TestFlow flow(2, Protocol::kUdp, SliceId{1});
  const nat::SessionId index = *other_worker_.AddSession(flow, SessionMode::kPassToWorker);
  ExpectPassedToWorker(flow);
  EXPECT_EQ(SendInbound(flow).worker_index, 1);
  EXPECT_EQ(GetPacket<tunnel::HopHeader>(), flow.BuildInboundPacket());
  other_worker_.sessions.SetMode(index, SessionMode::kTranslate);
  ExpectTranslated(flow);
}

TEST_F(TranslatorTest, NothingIsTranslatedOrDroppedAfterTheLease) {
  worker_.slice.SetLeaseEnd(now_ + 1ns);
  ExpectTranslated(flow_);
  now_ += 1ns;
  ExpectPassedToWorker(flow_);
  ExpectPassedToWorker(TestFlow(2, Protocol::kTcp));
}

TEST_F(TranslatorTest, ReplyIsUnsolicitedOnlyIfTheTableIsComplete) {
  worker_.sessions.RemoveSession(index_);
  ExpectOutcomes(flow_, Counter::kPassedToWorker, Counter::kUnsolicitedPacket);
  worker_.slice.SetComplete(false);
  ExpectPassedToWorker(flow_);
}

TEST_F(TranslatorTest, EveryFieldOfTheFlowMustMatch) {
  const auto expect_miss = [&](auto change, Counter inbound) {
    TestFlow flow = flow_;
    change(flow);
    ExpectOutcomes(flow, Counter::kPassedToWorker, inbound);
  };
  expect_miss([](TestFlow& flow) { ++flow.binding.remote_port; }, Counter::kUnsolicitedPacket);
  expect_miss([](TestFlow& flow) { ++flow.binding.remote_address.value; },
              Counter::kUnsolicitedPacket);
  expect_miss([](TestFlow& flow) { flow.binding.protocol = Protocol::kUdp; },
              Counter::kUnsolicitedPacket);
  expect_miss([](TestFlow& flow) { flow.binding.slice = SliceId{1}; }, Counter::kUnsolicitedPacket);
  expect_miss([](TestFlow& flow) { flow.attachment.tenant = TenantId{99}; },
              Counter::kInboundTranslated);
  expect_miss([](TestFlow& flow) { flow.attachment.vm = VmId{99}; }, Counter::kInboundTranslated);
  expect_miss([](TestFlow& flow) { ++flow.binding.inside_port; }, Counter::kInboundTranslated);
}

TEST_F(TranslatorTest, NewTableReplacesAllSessionsAtOnce) {
  TestSessions next_table(worker_.pool);
  const TestFlow next_flow(2, Protocol::kTcp);
  worker_.SetLocation(next_flow.attachment.vm, next_flow.GetLocation());
  next_table.AddSession(next_flow.binding, next_flow.attachment.vm, SessionMode::kTranslate);
  ExpectTranslated(flow_);
  ExpectOutcomes(next_flow, Counter::kPassedToWorker, Counter::kUnsolicitedPacket);
  worker_.slice.ActivateTable(next_table.table_id(), /*is_complete=*/true);
  ExpectTranslated(next_flow);
  ExpectOutcomes(flow_, Counter::kPassedToWorker, Counter::kUnsolicitedPacket);
}

TEST_F(TranslatorTest, HostCannotSendForAnotherAttachment) {
  // A host has the key of its own attachment only.
  TestFlow attacker = flow_;
  ++attacker.attachment.host_address.value;
  Buffer datagram = attacker.EncapsulateOutbound(flow_.BuildOutboundPacket());
  StoreUnaligned(&datagram[offsetof(tunnel::AttachedHeader, attachment)], flow_.attachment);
  EXPECT_EQ(Process(datagram).outcome, Counter::kUnauthenticDatagram);

  TestFlow neighbor = flow_;
  ++neighbor.binding.inside_address.value;
  EXPECT_EQ(Process(flow_.EncapsulateOutbound(neighbor.BuildOutboundPacket())).outcome,
            Counter::kUnauthenticDatagram);
}

TEST_F(TranslatorTest, MoveRedirectsRepliesAndLeavesThePreviousHostToTheWorker) {
  TestFlow moved = flow_;
  ++moved.attachment.move_counter;
  ++moved.attachment.host_address.value;
  EXPECT_EQ(SendOutbound(flow_, {}, /*time=*/1'000'000).outcome, Counter::kOutboundTranslated);
  EXPECT_EQ(SendOutbound(moved).outcome, Counter::kPassedToWorker);
  worker_.SetLocation(moved.attachment.vm, moved.GetLocation());
  ExpectTranslated(moved);  // Although the new host's clock is behind.
  EXPECT_EQ(SendInbound(flow_).delivery.attachment, moved.attachment);
  EXPECT_EQ(SendOutbound(flow_).outcome, Counter::kPassedToWorker);
  worker_.SetLocation(moved.attachment.vm, {});
  ExpectPassedToWorker(moved);
}

TEST_F(TranslatorTest, RemovedKeyAuthenticatesNothingAndTheOthersStay) {
  const std::array keys = {tunnel::DeriveClusterKey({2}), GetTestKey()};
  const TestFlow new_flow(2, Protocol::kUdp);
  SetClusterKeys(tables_, keys);
  SetClusterKeys(tables_, std::span(keys).last(1));
  EXPECT_EQ(SendOutbound(new_flow).outcome, Counter::kPassedToWorker);
  SetClusterKeys(tables_, std::span(keys).first(1));
  EXPECT_EQ(SendOutbound(new_flow).outcome, Counter::kUnauthenticDatagram);
  EXPECT_FALSE(SendProbe(1));
}

TEST_F(TranslatorTest, CapturedDatagramIsStaleOnceItsVmHasSentALaterOne) {
  constexpr CoarseTime kStart = UINT32_MAX - 5;  // The clock wraps.
  const auto send_at = [&](Duration time) {
    return SendOutbound(flow_, {}, kStart + tunnel::ToCoarseTime(time.count())).outcome;
  };
  EXPECT_EQ(send_at(0s), Counter::kOutboundTranslated);
  EXPECT_EQ(send_at(config_.max_packet_age), Counter::kOutboundTranslated);
  EXPECT_EQ(send_at(0s), Counter::kOutboundTranslated);
  EXPECT_EQ(send_at(config_.max_packet_age + 200ms), Counter::kOutboundTranslated);
  EXPECT_EQ(send_at(0s), Counter::kStaleDatagram);
}

TEST_F(TranslatorTest, DatagramAboveTheMaximumAgeIsDropped) {
  Buffer datagram = flow_.EncapsulateInbound(flow_.BuildInboundPacket());
  StoreUnaligned<uint32_t>(&datagram[offsetof(tunnel::HopHeader, age_us)], 1'000'001);
  EXPECT_EQ(Process(datagram).outcome, Counter::kStaleDatagram);
}

TEST_F(TranslatorTest, SynAckIsTranslatedIfItsMssCanBeClamped) {
  constexpr uint8_t kSynAck = tcp::kSyn | tcp::kAck;
  EXPECT_EQ(SendOutbound(flow_, {.tcp_flags = tcp::kSyn}).outcome, Counter::kPassedToWorker);
  EXPECT_EQ(SendInbound(flow_, {.tcp_flags = tcp::kSyn}).outcome, Counter::kPassedToWorker);
  EXPECT_EQ(
      SendInbound(flow_, {.tcp_flags = kSynAck, .tcp_options = {1, 1, 1, 1, 2, 4, 0x05, 0xb4}})
          .outcome,
      Counter::kPassedToWorker);
  EXPECT_EQ(SendInbound(flow_, {.tcp_flags = kSynAck, .tcp_options = {2, 4, 0x05, 0xb4}}).outcome,
            Counter::kInboundTranslated);
  EXPECT_EQ(Load16(&output_[output_.size() - 2]), 1360);
  EXPECT_TRUE(packet::HasValidChecksums(GetPacket<tunnel::HopHeader>()));
}

TEST_F(TranslatorTest, WorkerGetsADatagramWhoseNumberOrTagIsNotTheSessions) {
  using tunnel::ConnectionNumber;
  const TestFlow flow(2, Protocol::kUdp);
  const nat::SessionId index = *worker_.AddSession(flow);
  const uint32_t move_counter = flow.attachment.move_counter;
  worker_.sessions.SetConnectionNumber(index, ConnectionNumber::Make(move_counter - 1, 5));
  const auto send_query = [&](ConnectionNumber number, tunnel::FlowTag tag = 0) {
    tunnel::AttachedHeader header{.hop = {.slice = flow.binding.slice},
                                  .attachment = flow.attachment};
    header.SetMarks({.connection_number = number, .flow_tag = tag});
    Buffer datagram;
    tunnel::AppendAttachedDatagram(tunnel::Type::kOutbound, header, flow.GetLocation().key,
                                   flow.BuildOutboundPacket(), datagram);
    return Process(datagram).outcome;
  };
  EXPECT_EQ(send_query(ConnectionNumber::Make(move_counter, 5)), Counter::kPassedToWorker);
  worker_.sessions.SetConnectionNumber(index, ConnectionNumber::Make(move_counter, 5));
  EXPECT_EQ(send_query(ConnectionNumber::Make(move_counter, 5)), Counter::kOutboundTranslated);
  EXPECT_EQ(send_query(ConnectionNumber::Make(move_counter, 6)), Counter::kPassedToWorker);
  EXPECT_EQ(send_query({}, 5), Counter::kOutboundTranslated);
  EXPECT_EQ(send_query({}, 6), Counter::kPassedToWorker);
  EXPECT_EQ(send_query({}, tunnel::kUnknownFlowTag), Counter::kPassedToWorker);
}

TEST_F(TranslatorTest, LastPacketTimeIsNeverEarly) {
  EXPECT_EQ(worker_.sessions.GetLastPacketTime(index_, now_), std::nullopt);
  SendInbound(flow_);
  const Time time = *worker_.sessions.GetLastPacketTime(index_, now_ + 100h);
  EXPECT_GE(time, now_);
  EXPECT_LT(time, now_ + 68ms);
}

TEST_F(TranslatorTest, ReplicasUseDisjointIpIds) {
  std::set<uint16_t> ids;
  for (const bool parity : {false, true}) {
    worker_.slice.SetIpIdParity(parity);
    for (int count = 0; count < 1 << 15; ++count) {
      SendOutbound(flow_, {.dont_fragment = false});
      ids.insert(Load16(&output_[sizeof(tunnel::AttachedHeader) + packet::ipv4::kIdOffset]));
    }
  }
  EXPECT_EQ(ids.size(), (1 << 16) - 1);
  EXPECT_FALSE(ids.contains(0));
}

TEST_F(TranslatorTest, FloodUsesOnlyItsOwnTenantsTokens) {
  const TestFlow flood(2, Protocol::kUdp);
  const auto count_admitted = [&](const TestFlow& flow) {
    uint32_t count = 0;
    for (int index = 0; index < 1000; ++index) {
      count += SendOutbound(flow).outcome == Counter::kPassedToWorker;
    }
    return count;
  };
  EXPECT_EQ(count_admitted(flood), kBurstSize);
  EXPECT_EQ(count_admitted(TestFlow(3, Protocol::kUdp)), kBurstSize);
  now_ += 10ms;
  EXPECT_EQ(count_admitted(flood), 10);
  const TestFlow established(2, Protocol::kTcp);
  worker_.AddSession(established);
  ExpectTranslated(established);
}

TEST_F(TranslatorTest, IcmpErrorReachesTheWorkerOnlyIfItQuotesASession) {
  const auto send_error = [&](Endpoint quoted_source) {
    const PacketBuffer quote = packet::BuildPacket(
        {.source = quoted_source, .destination = flow_.binding.GetRemoteEndpoint()});
    return Process(flow_.EncapsulateInbound(
                       packet::BuildPacket({.protocol = Protocol::kIcmp,
                                            .source = {Ipv4Address::FromOctets(192, 0, 2, 1)},
                                            .destination = quoted_source,
                                            .icmp_type = packet::icmp::kDestinationUnreachable,
                                            .payload = std::string(AsStringView(quote))})))
        .outcome;
  };
  EXPECT_EQ(send_error(flow_.binding.GetPublicEndpoint()), Counter::kPassedToWorker);
  EXPECT_EQ(send_error({flow_.binding.public_address, 9}), Counter::kUnsolicitedPacket);
}

TEST_F(TranslatorTest, FullTableRefusesASessionAndTranslatesAllOthers) {
  const auto get_flow = [](uint32_t number) {
    return TestFlow(number, Protocol::kUdp, SliceId{0}, /*vm_count=*/10);
  };
  uint32_t end = 2;
  while (worker_.AddSession(get_flow(end))) ++end;
  EXPECT_GT(end, config_.session_capacity);
  EXPECT_TRUE(other_worker_.AddSession(TestFlow(1, Protocol::kUdp, SliceId{1})));
  for (uint32_t number = 2; number < end; ++number) ExpectTranslated(get_flow(number));
  for (nat::SessionId id = 1; id < end; ++id) worker_.sessions.RemoveSession(id);
  EXPECT_TRUE(worker_.AddSession(get_flow(end)));
  ExpectTranslated(get_flow(end));
}

TEST_F(TranslatorTest, PacketsWithoutASessionAreRateLimited) {
  const TestFlow unknown_flow(2, Protocol::kTcp);
  worker_.slice.SetComplete(false);
  for (uint32_t count = 0; count < kBurstSize; ++count) {
    SendOutbound(unknown_flow);
    SendInbound(unknown_flow);
  }
  ExpectOutcomes(unknown_flow, Counter::kWorkerRateLimit, Counter::kWorkerRateLimit);
}

TEST_F(TranslatorTest, EchoSumsTheRoundsOfAllCpus) {
  constexpr tunnel::Round kRound = UINT32_MAX;
  NativeFastPath other_cpu(tables_, 1);
  const Buffer translated = flow_.EncapsulateInbound(flow_.BuildInboundPacket());
  const Buffer first_packet =
      flow_.EncapsulateOutbound(flow_.BuildOutboundPacket({.tcp_flags = tcp::kSyn}));
  ASSERT_TRUE(SendProbe(kRound - 1));
  SendOnPath(translated, kRound, 0, path_);
  SendOnPath(first_packet, kRound, 5, other_cpu);
  SendOnPath(translated, kRound + 1, 1, path_);          // It overtakes the probe.
  SendOnPath(translated, kRound + (1 << 20), 1, path_);  // From someone who guesses the round.
  std::optional<tunnel::Probe> echo = SendProbe(kRound);
  ASSERT_TRUE(echo);
  EXPECT_TRUE(tunnel::IsAuthentic(*echo, GetTestKey().probe_key));
  EXPECT_EQ(echo->rounds[0], (tunnel::RoundReport{1 << 5, 2}));
  EXPECT_EQ(Process(output_).outcome, Counter::kMalformedDatagram);  // An echo is not answered.

  SendOnPath(translated, kRound, 2, other_cpu);  // The probe has overtaken it.
  echo = SendProbe(kRound + 1);
  EXPECT_EQ(echo->rounds[0], (tunnel::RoundReport{0, 1}));
  EXPECT_EQ(echo->rounds[1], (tunnel::RoundReport{1 << 5, 3}));
  EXPECT_EQ(SendProbe(kRound + 16)->rounds[0], tunnel::RoundReport());
}

TEST_F(TranslatorTest, EchoReportsTheSlowestWorkerAndTheEndOfItsHeartbeat) {
  EXPECT_EQ(SendProbe(1)->worker_lag_us, 0);
  ReportWorkerProgress(tables_, 1, now_ - 3ms, now_ + 100ms);
  now_ += 99ms;
  EXPECT_EQ(SendProbe(2)->worker_lag_us, 102'000);
  now_ += 1ms;
  EXPECT_EQ(SendProbe(3)->worker_lag_us, 103'000 | tunnel::Probe::kStoppedWorkerFlag);
  ExpectTranslated(flow_);
}

TEST_F(TranslatorTest, SynCopyReachesNoWorker) {
  for (const TestFlow& flow : {flow_, TestFlow(2, Protocol::kTcp)}) {
    const PacketBuffer syn = flow.BuildOutboundPacket({.tcp_flags = tcp::kSyn});
    EXPECT_EQ(Process(flow.EncapsulateCopy(syn, /*age_us=*/0)).outcome, Counter::kUnusableCopy);
  }
}

TEST_F(TranslatorTest, DatagramCopyNeedsACommitThatPrecedesItByTheMargin) {
  constexpr uint32_t kAgeUs = 7000;
  const TestFlow flow(2, Protocol::kUdp);
  const Buffer copy = flow.EncapsulateCopy(flow.BuildOutboundPacket(), kAgeUs);
  EXPECT_EQ(Process(copy).outcome, Counter::kPassedToWorker);  // Another slice may have the flow.
  const nat::SessionId index = *worker_.AddSession(flow);
  EXPECT_EQ(Process(copy).outcome, Counter::kUnusableCopy);
  const uint64_t last_time_ns =
      ToNanoseconds(now_ - kAgeUs * 1us) - GetCopyCommitMarginNs(config_.max_packet_age / 1ns);
  worker_.sessions.SetCommitTime(index, last_time_ns + 1);
  EXPECT_EQ(Process(copy).outcome, Counter::kUnusableCopy);
  worker_.sessions.SetCommitTime(index, last_time_ns);
  EXPECT_EQ(Process(copy).outcome, Counter::kOutboundTranslated);
}

TEST_F(TranslatorTest, CopyOfFirstDataIsTranslatedAsTheHandshakesAck) {
  PacketSpec ack{.tcp_flags = tcp::kAck, .sequence = 5, .ack = 9, .tcp_options = {1, 1, 1, 1}};
  SendOutbound(flow_, ack);
  const PacketBuffer expected = GetPacket<tunnel::AttachedHeader>();
  ack.tcp_flags |= tcp::kPsh | tcp::kFin;
  ack.payload = "request";
  const PacketBuffer request = flow_.BuildOutboundPacket(ack);
  EXPECT_EQ(Process(flow_.EncapsulateCopy(request, /*age_us=*/0)).packet_size, request.size());
  const Verdict verdict =
      Process(flow_.EncapsulateCopy(request, /*age_us=*/0, /*is_first_data=*/true));
  PacketBuffer translated = GetPacket<tunnel::AttachedHeader>();
  translated.resize(verdict.packet_size);
  EXPECT_EQ(translated, expected);
}

}  // namespace
}  // namespace shardnat::fastpath
