#include "slice/packet_verdict.h"

#include <gtest/gtest.h>

#include <functional>

#include "packet/responses.h"
#include "slice/testing/scripted_replica.h"
#include "tunnel/close_notice.h"
#include "wire/records.h"

// The directory's tests are compiled together, so these short names need a namespace.
namespace shardnat::slice::verdict_test {
namespace {

using enum PacketVerdict;
using nat::IdleState;
using nat::Session;
using nat::SessionStatus;
using packet::IcmpError;
namespace tcp = packet::tcp;

constexpr auto kNumber = tunnel::ConnectionNumber::Make(/*move_counter=*/0, /*counter=*/5);
constexpr auto kHigherNumber = tunnel::ConnectionNumber::Make(/*move_counter=*/0, /*counter=*/6);
constexpr packet::FlowKey kFlow{kTenant, packet::Protocol::kTcp, kInside, kRemote};

struct Input {
  TransitPacket GetPacket() const { return {packet::ParsePacket(bytes), header, direction}; }

  packet::PacketBuffer bytes;
  PacketHeader header{.vm = kVm, .tenant = kTenant};
  nat::Direction direction = nat::Direction::kOutbound;
};

Input MakeSyn(tunnel::PacketMarks marks = {kNumber}, VmId vm = kVm) {
  return {BuildPacket(MakeSegment(tcp::kSyn)), {.vm = vm, .tenant = kTenant, .marks = marks}};
}
Input MakeAck(VmId vm = kVm, tunnel::FlowTag tag = kNumber.counter_low) {
  return {BuildPacket(MakeSegment(tcp::kAck)),
          {.vm = vm, .tenant = kTenant, .marks = {.flow_tag = tag}}};
}
Input MakeTaggedDatagram(tunnel::FlowTag tag) {
  return {BuildPacket(MakeDatagram()), {.vm = kVm, .tenant = kTenant, .marks = {.flow_tag = tag}}};
}
Input MakeReply(uint8_t ttl = 64) {
  return {packet::BuildPacket({.source = kRemote, .destination = kInside, .ttl = ttl}),
          {},
          nat::Direction::kInbound};
}
Input MakeError(nat::Direction direction) {
  const Input input = direction == nat::Direction::kInbound ? MakeAck() : MakeReply();
  packet::ResponseBuffer buffer;
  const Bytes bytes = packet::BuildIcmpError(packet::ParsePacket(input.bytes),
                                             IcmpError::kTtlExceeded, kRemote.address, buffer);
  return {{bytes.begin(), bytes.end()}, {.vm = kVm, .tenant = kTenant}, direction};
}
Input MakeNotice() {
  packet::ResponseBuffer buffer;
  const Bytes bytes = packet::BuildFlowMessage(IcmpError::kCloseNotice, kFlow, buffer,
                                               wire::EncodeRecord(tunnel::CloseNotice{kNumber}));
  return {{bytes.begin(), bytes.end()}};
}
Input MakeReachabilityAnswer() {
  packet::ResponseBuffer buffer;
  const Bytes bytes =
      packet::BuildReachabilityMessage(IcmpError::kReachabilityAnswer, kFlow, kSliceA, buffer, 1s);
  return {{bytes.begin(), bytes.end()}};
}

std::optional<Session> MakeSession(
    SessionStatus status, const std::function<void(Session&)>& change = [](Session&) {}) {
  Session session;
  session.vm = kVm;
  session.connection_number = kNumber;
  session.status = status;
  change(session);
  return session;
}

const std::optional<Session> kMissing;
const auto kLive = MakeSession(SessionStatus::kLive);
const auto kPending = MakeSession(SessionStatus::kPending);
const auto kDeleting = MakeSession(SessionStatus::kDeleting);
const auto kUnconfirmed = MakeSession(SessionStatus::kUnconfirmed);
const auto kEnded = MakeSession(SessionStatus::kLive, [](Session& live) { live.has_ended = true; });
const auto kOverdue =
    MakeSession(SessionStatus::kLive, [](Session& live) { live.idle_state = IdleState::kOverdue; });
const auto kDormant =
    MakeSession(SessionStatus::kLive, [](Session& live) { live.idle_state = IdleState::kDormant; });
const auto kRenumbered =
    MakeSession(SessionStatus::kLive, [](Session& live) { live.is_number_uncommitted = true; });
const auto kUnreachable = MakeSession(SessionStatus::kLive, [](Session& live) {
  while (!nat::ReachabilityChecks::IsUnreachable(live)) ++live.query_count;
});

template <typename Result>
struct Row {
  std::string_view name;
  Input input;
  const std::optional<Session>& session;
  Result expected;
};

template <typename Result>
void ExpectResults(Result (*decide)(const TransitPacket&, const Session*),
                   std::initializer_list<Row<Result>> rows) {
  for (const auto& [name, input, session, expected] : rows) {
    ASSERT_EQ(JudgeArrival(input.GetPacket()), std::nullopt) << name;
    EXPECT_EQ(decide(input.GetPacket(), session ? &*session : nullptr), expected) << name;
  }
}

TEST(PacketVerdictTest, Arrivals) {
  const auto judge = [](packet::PacketSpec spec) {
    spec.source = kInside;
    return JudgeArrival(Input{BuildPacket(spec)}.GetPacket());
  };
  EXPECT_EQ(judge({.destination = kRemote, .ttl = 2}), std::nullopt);
  EXPECT_EQ(judge({.destination = kRemote, .ttl = 1}), kAnswerExpiredTtl);
  EXPECT_EQ(judge({.destination = {Ipv4Address::FromOctets(127, 0, 0, 1), 80}}), kDropForbidden);
  EXPECT_EQ(JudgeArrival(Input{{0x45, 0, 0}}.GetPacket()), kDropMalformed);
}

TEST(PacketVerdictTest, SessionChanges) {
  using enum SessionChange;
  constexpr tunnel::PacketMarks kNext{.connection_number = kHigherNumber,
                                      .is_previous_closed = true};
  constexpr tunnel::PacketMarks kRepeated{.connection_number = kNumber, .is_previous_closed = true};
  ExpectResults(PlanSessionChange,
                {{"first SYN", MakeSyn(), kMissing, kNone},
                 {"SYN after a close", MakeSyn(kNext), kLive, kEnd},
                 {"its retransmission", MakeSyn(kRepeated), kLive, kNone},
                 {"SYN without a close", MakeSyn({kHigherNumber}), kLive, kNone},
                 {"SYN for a dormant session", MakeSyn({kHigherNumber}), kDormant, kEnd},
                 {"dormant flow's datagram", MakeTaggedDatagram(5), kDormant, kNone},
                 {"next flow's datagram", MakeTaggedDatagram(6), kDormant, kEnd},
                 {"the same before the expiry", MakeTaggedDatagram(6), kOverdue, kNone},
                 {"SYN before the commit", MakeSyn(kNext), kPending, kNone},
                 {"other VM's SYN", MakeSyn({kNumber}, VmId{2}), kLive, kDisplace},
                 {"other VM's ACK", MakeAck(VmId{2}), kLive, kNone},
                 {"other VM's proof", MakeAck(VmId{2}), kUnconfirmed, kNone},
                 {"outbound proof", MakeAck(), kUnconfirmed, kConfirmIfProven},
                 {"inbound proof", MakeReply(), kUnconfirmed, kConfirmIfProven},
                 {"notice", MakeNotice(), kUnconfirmed, kNone}});
}

TEST(PacketVerdictTest, OutboundPackets) {
  ExpectResults(
      JudgePacket,
      {{"first SYN", MakeSyn(), kMissing, kLookUp},
       {"unknown ACK", MakeAck(), kMissing, kLookUp},
       {"unknown notice", MakeNotice(), kMissing, kLookUp},
       {"SYN before the commit", MakeSyn(), kPending, kWaitForSession},
       {"SYN after the commit", MakeSyn(), kLive, kTranslate},
       {"SYN during a Delete", MakeSyn(), kDeleting, kWaitForSession},
       {"SYN without a proof", MakeSyn(), kUnconfirmed, kWaitForSession},
       {"higher number", MakeSyn({kHigherNumber}), kLive, kWaitForNumber},
       {"uncommitted number", MakeSyn(), kRenumbered, kWaitForNumber},
       {"ACK beside that", MakeAck(), kRenumbered, kWaitForNumber},
       {"ACK", MakeAck(), kLive, kTranslate},
       {"other connection's ACK", MakeAck(kVm, 4), kLive, kWaitForNumber},
       {"ACK without a tag", MakeAck(kVm, tunnel::kUnknownFlowTag), kLive, kWaitForNumber},
       {"next flow's datagram", MakeTaggedDatagram(4), kLive, kWaitForNumber},
       {"SYN after the end", MakeSyn(), kEnded, kAdmit},
       {"ACK after the end", MakeAck(), kEnded, kRejectEndedFlow},
       {"dormant ACK", MakeAck(), kDormant, kWaitForRenewal},
       {"the same without a tag", MakeAck(kVm, tunnel::kUnknownFlowTag), kDormant, kWaitForHost},
       {"overdue ACK", MakeAck(), kOverdue, kWaitForRenewal},
       {"other VM's ACK", MakeAck(VmId{2}), kLive, kLookUp},
       {"other VM's SYN", MakeSyn({kNumber}, VmId{2}), kDeleting, kWaitForSession},
       {"notice", MakeNotice(), kPending, kApplyCloseNotice},
       {"host's answer", MakeReachabilityAnswer(), kOverdue, kRecordHostOutage}});
}

TEST(PacketVerdictTest, IcmpErrorsNeedACurrentSession) {
  const Input inbound = MakeError(nat::Direction::kInbound);
  const Input outbound = MakeError(nat::Direction::kOutbound);
  ExpectResults(JudgePacket, {{"inbound, live", inbound, kLive, kTranslate},
                              {"inbound, overdue", inbound, kOverdue, kDropForUnusableSession},
                              {"inbound, dormant", inbound, kDormant, kDropForUnusableSession},
                              {"outbound, live", outbound, kLive, kTranslate},
                              {"outbound, overdue", outbound, kOverdue, kRejectEndedFlow},
                              {"outbound, dormant", outbound, kDormant, kRejectEndedFlow}});
}

TEST(PacketVerdictTest, Replies) {
  ExpectResults(JudgePacket,
                {{"unknown", MakeReply(), kMissing, kDropUnmatchedReply},
                 {"live", MakeReply(), kLive, kTranslate},
                 {"pending", MakeReply(), kPending, kDropForUnusableSession},
                 {"ended", MakeReply(), kEnded, kDropForUnusableSession},
                 {"unreachable VM", MakeReply(), kUnreachable, kDropForUnusableSession},
                 {"expired TTL", MakeReply(/*ttl=*/1), kOverdue, kAnswerExpiredTtl},
                 {"dormant", MakeReply(), kDormant, kWaitForHost},
                 {"overdue", MakeReply(), kOverdue, kWaitForRenewal}});
}

}  // namespace
}  // namespace shardnat::slice::verdict_test
