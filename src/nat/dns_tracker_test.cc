#include "nat/dns_tracker.h"

#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::nat {
namespace {

// In `script` a lowercase letter is a query, and its uppercase form is a response with that ID.
// '?' and '!' are a query and a response that are too short for an ID.
bool IsAnsweredAfter(std::string_view script, DnsTracker tracker = {}, FlowState state = 0) {
  for (const char step : script) {
    const bool is_query = std::islower(step) != 0 || step == '?';
    const std::string payload(std::isalpha(step) != 0 ? 12 : 1,
                              static_cast<char>(std::tolower(step)));
    const auto bytes =
        packet::BuildPacket({.protocol = packet::Protocol::kUdp, .payload = payload});
    state = tracker.TrackDatagram(state, packet::ParsePacket(bytes),
                                  is_query ? Direction::kOutbound : Direction::kInbound);
  }
  return state == kAnswered;
}

TEST(DnsTrackerTest, IsAnsweredOnceEveryQueryHasItsResponse) {
  for (const char* script : {"aA", "abAB", "abBA", "aAbB", "aAA", "aAZ!", "abcdefghijABCDEFGHIJ"}) {
    EXPECT_TRUE(IsAnsweredAfter(script)) << script;
  }
}

TEST(DnsTrackerTest, IsUnansweredWhileAResponseMayBeOutstanding) {
  for (const char* script : {"a", "A", "aB", "a!", "abA", "abAA", "aAb", "aAbA", "a?A!"}) {
    EXPECT_FALSE(IsAnsweredAfter(script)) << script;
  }
}

TEST(DnsTrackerTest, StaysUnansweredAfterARepeatedIdOrTooManyQueries) {
  for (const char* script : {"aaA", "aaAA", "aAaA", "aaAAbB", "abcdefghijkABCDEFGHIJK"}) {
    EXPECT_FALSE(IsAnsweredAfter(script)) << script;
  }
}

TEST(DnsTrackerTest, ReplicaKeepsItsStateUntilTheNextQuery) {
  DnsTracker tracker;
  tracker.GiveUp();
  EXPECT_TRUE(IsAnsweredAfter("A", tracker, kAnswered));
  EXPECT_FALSE(IsAnsweredAfter("A", tracker));
  EXPECT_FALSE(IsAnsweredAfter("bB", tracker, kAnswered));
}

}  // namespace
}  // namespace shardnat::nat
