#include "fabric/closed_connections.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::fabric {
namespace {

using packet::PacketSpec;
using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kRst;
using packet::tcp::kSyn;
using testing::ElementsAre;

PacketSpec MakeSegment(uint8_t flags, uint32_t sequence, uint32_t ack, const char* payload = "") {
  return {.tcp_flags = flags, .sequence = sequence, .ack = ack, .payload = payload};
}

// The last of `segments` is from `last_vm`, and the others are from VM 1.
std::vector<uint64_t> ListKeptIndexes(const std::vector<PacketSpec>& segments,
                                      VmId last_vm = VmId{1}) {
  std::vector<Copy> copies(segments.size());
  for (size_t index = 0; index < segments.size(); ++index) {
    auto& [header, body] = copies[index];
    header.send_time_ns = index;
    body = packet::BuildPacket(segments[index]);
    body.insert(body.begin(), sizeof(tunnel::AttachedHeader) - sizeof(tunnel::HopHeader), 0);
    StoreUnaligned(body.data(), index + 1 == segments.size() ? last_vm : VmId{1});
  }
  EraseCopiesThatReopenConnections(copies);
  std::vector<uint64_t> indexes;
  indexes.reserve(copies.size());
  for (const Copy& copy : copies) indexes.push_back(copy.header.send_time_ns);
  return indexes;
}

const PacketSpec kRequest = MakeSegment(kAck, 100, 500, "request");

TEST(ClosedConnectionsTest, ErasesOnlyTheFirstDataOfAnEndedConnection) {
  const PacketSpec data = MakeSegment(kAck, 107, 500, "more");
  for (const PacketSpec& end :
       {MakeSegment(kFin | kAck, 111, 501), MakeSegment(kRst, 111, 0), MakeSegment(kSyn, 900, 0)}) {
    EXPECT_THAT(ListKeptIndexes({kRequest, data, end}), ElementsAre(1, 2));
    EXPECT_THAT(ListKeptIndexes({kRequest, data, end}, VmId{2}), ElementsAre(0, 1, 2));
  }
  EXPECT_THAT(
      ListKeptIndexes({MakeSegment(kFin | kAck, 100, 500, "request"), MakeSegment(kAck, 108, 501)}),
      ElementsAre(1));
}

TEST(ClosedConnectionsTest, KeepsTheDataOfAConnectionThatMayBeOpen) {
  for (const PacketSpec& segment : {MakeSegment(kFin | kAck, 107, 500), MakeSegment(kAck, 107, 600),
                                    MakeSegment(kRst, 50, 0), MakeSegment(kSyn, 99, 0)}) {
    EXPECT_THAT(ListKeptIndexes({kRequest, segment}), ElementsAre(0, 1));
  }
}

}  // namespace
}  // namespace shardnat::fabric
