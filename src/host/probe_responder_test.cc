#include "host/probe_responder.h"

#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

namespace tcp = packet::tcp;

constexpr VmId kVm{1};
constexpr Endpoint kInside{Ipv4Address::FromOctets(10, 0, 0, 2), 40'000};
constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};
constexpr uint8_t kFinAck = tcp::kFin | tcp::kAck;

class ProbeResponderTest : public ::testing::Test {
 protected:
  void SendFromVm(uint8_t flags, uint32_t sequence, uint32_t ack) {
    const packet::PacketBuffer bytes = packet::BuildPacket({.source = kInside,
                                                            .destination = kRemote,
                                                            .tcp_flags = flags,
                                                            .sequence = sequence,
                                                            .ack = ack});
    responder_.TrackVmPacket({}, kVm, packet::ParsePacket(bytes));
  }
  void SendToVm(uint8_t flags, uint32_t sequence, uint32_t ack) {
    const packet::PacketBuffer bytes = packet::BuildPacket({.source = kRemote,
                                                            .destination = kInside,
                                                            .tcp_flags = flags,
                                                            .sequence = sequence,
                                                            .ack = ack});
    packet::ResponseBuffer buffer;
    EXPECT_FALSE(responder_.AnswerDelivery({}, kVm, bytes, buffer));
  }
  bool IsKeepaliveReset(VmId vm = kVm) {
    packet::ResponseBuffer keepalive, buffer;
    const Bytes answer =
        responder_
            .AnswerDelivery({}, vm, packet::BuildTcpKeepalive(kRemote, kInside, 1, 2, keepalive),
                            buffer)
            .value_or(Bytes());
    return packet::ParsePacket(answer).tcp_flags == tcp::kRst;
  }
  void CloseSimultaneously() {
    SendFromVm(kFinAck, 100, 500);
    EXPECT_FALSE(IsKeepaliveReset());
    SendToVm(kFinAck, 500, 100);
    EXPECT_FALSE(IsKeepaliveReset());
    SendFromVm(tcp::kAck, 101, 501);
    EXPECT_FALSE(IsKeepaliveReset());  // The VM may have to retransmit data.
    SendToVm(tcp::kAck, 501, 101);
    EXPECT_TRUE(IsKeepaliveReset());
  }

  ProbeResponder responder_;
};

TEST_F(ProbeResponderTest, ResetsOnlyTheKeepalivesOfTheVmThatHasClosed) {
  CloseSimultaneously();
  SendToVm(tcp::kAck, 501, 101);
  EXPECT_FALSE(IsKeepaliveReset(VmId{2}));
}

TEST_F(ProbeResponderTest, ForgetsACloseAtTheNextSynOrAttachment) {
  CloseSimultaneously();
  SendFromVm(tcp::kSyn, 9000, 0);
  CloseSimultaneously();
  responder_.HandleAttachment(kVm);
  EXPECT_FALSE(IsKeepaliveReset());
}

TEST_F(ProbeResponderTest, SpoofedFinDoesNotCloseAHalfClosedConnection) {
  SendFromVm(kFinAck, 100, 500);
  SendToVm(kFinAck, 599, 101);
  SendFromVm(tcp::kAck, 101, 500);
  EXPECT_FALSE(IsKeepaliveReset());
  SendFromVm(tcp::kAck, 101, 600);  // Real data ends where the FIN did.
  SendFromVm(tcp::kAck, 101, 700);
  EXPECT_FALSE(IsKeepaliveReset());
}

}  // namespace
}  // namespace shardnat::host
