#include "host/vm_limiter.h"

#include <gtest/gtest.h>

#include "packet/fragmenter.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

using packet::Protocol;

constexpr VmLimits kLimits{.first_packet_rate = 100};

class VmLimiterTest : public testing::Test {
 protected:
  // Returns the number of flows whose packet was admitted. No packet may be admitted in part.
  int SendOnFlows(int flow_count, packet::PacketSpec spec, size_t mtu = 1400) {
    int admitted_count = 0;
    for (int index = 0; index < flow_count; ++index) {
      spec.source.port = 1 + index % 50'000;
      spec.destination = {{0xcb00'7100U + index / 50'000}, 9};
      spec.ip_id = ++last_ip_id_;
      const packet::PacketBuffer bytes = packet::BuildPacket(spec);
      std::vector<bool> results;
      packet::ForEachFragment(packet::ParsePacket(bytes), mtu, [&](Bytes part) {
        results.push_back(limiter_->AdmitPacket(now_, packet::ParsePacket(part),
                                                /*flow_hash=*/spec.destination.address.value, 1,
                                                shared_flows_, attachment_));
      });
      EXPECT_EQ(results, std::vector(results.size(), bool{results.front()}));
      admitted_count += results.front();
    }
    return admitted_count;
  }

  static packet::PacketSpec MakeSpec(Protocol protocol, size_t size, uint8_t tcp_flags = 0) {
    return {.protocol = protocol, .tcp_flags = tcp_flags, .payload = std::string(size, 'x')};
  }

  Time now_{1000s};
  uint16_t last_ip_id_ = 0;
  std::optional<VmLimiter> limiter_{kLimits};
  AdmittedFlowTable shared_flows_{std::span<AdmittedFlowTable::Entry>(),
                                  [](AttachmentKey key) { return ToNumber(key) < 100; }};
  AttachmentKey attachment_{1};
};

TEST_F(VmLimiterTest, NextLimiterKnowsOnlyTheUnexpiredFlowsOfItsAttachment) {
  const auto count_admitted_flows = [&] {
    limiter_.emplace(kLimits);
    return SendOnFlows(300, MakeSpec(Protocol::kUdp, 10));
  };
  EXPECT_EQ(count_admitted_flows(), 100);
  EXPECT_EQ(count_admitted_flows(), 200);
  attachment_ = AttachmentKey{2};
  EXPECT_EQ(count_admitted_flows(), 100);
  for (uint16_t port = 1; port <= 100; ++port) {
    limiter_->EraseFlow({{}, port}, {{0xcb00'7100U}, 9}, shared_flows_, attachment_);
  }
  EXPECT_EQ(count_admitted_flows(), 100);
}

TEST_F(VmLimiterTest, BusyVmEvictsNoFlowThatTheNextLimiterOfAnotherNeeds) {
  const packet::PacketSpec spec = MakeSpec(Protocol::kUdp, 10);
  ASSERT_EQ(SendOnFlows(100, spec), 100);
  attachment_ = AttachmentKey{2};
  limiter_.emplace(VmLimits());
  now_ += 1s;
  ASSERT_EQ(SendOnFlows(20'000, spec), 20'000);
  attachment_ = AttachmentKey{1};
  limiter_.emplace(kLimits);
  EXPECT_EQ(SendOnFlows(300, spec), 200);
}

TEST_F(VmLimiterTest, FlowsOfEndedAttachmentsAreEvictedFirst) {
  for (uint64_t key = 100; key < 20'000; ++key)
    shared_flows_.RecordFlow(now_, {AttachmentKey{key}});
  now_ += 1h;
  for (uint64_t tuple = 0; tuple < 500; ++tuple)
    shared_flows_.RecordFlow(now_, {attachment_, tuple});
  EXPECT_EQ(shared_flows_.ListTuples(attachment_).size(), 500);
}

TEST_F(VmLimiterTest, FragmentedFirstPacketsCountAsNewFlows) {
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp, Protocol::kTcp}) {
    limiter_.emplace(kLimits);
    EXPECT_EQ(SendOnFlows(300, MakeSpec(protocol, 3000, packet::tcp::kSyn)), 100);
  }
}

TEST_F(VmLimiterTest, FirstFragmentWithoutTcpFlagsCountsAsANewFlow) {
  packet::PacketSpec spec = MakeSpec(Protocol::kTcp, 0, packet::tcp::kSyn);
  spec.ip_options.assign(40, 1);
  EXPECT_EQ(SendOnFlows(300, spec, /*mtu=*/68), 100);
}

TEST_F(VmLimiterTest, FragmentsOfEstablishedFlowsPassAtTheLimit) {
  ASSERT_EQ(SendOnFlows(100, MakeSpec(Protocol::kUdp, 10)), 100);
  EXPECT_EQ(SendOnFlows(300, MakeSpec(Protocol::kUdp, 3000)), 100);
  EXPECT_EQ(SendOnFlows(300, MakeSpec(Protocol::kTcp, 3000, packet::tcp::kAck)), 300);
}

}  // namespace
}  // namespace shardnat::host
