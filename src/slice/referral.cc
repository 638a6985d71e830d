#include "slice/referral.h"

#include "base/field_codec.h"

namespace shardnat::slice {

static_assert(sizeof(SliceId) + sizeof(Epoch) + sizeof(uint64_t) <= sizeof(PacketHeader::route));

void SetReferralRoute(SliceId destination, uint8_t flags, const Referral& sender,
                      PacketHeader& header) {
  header.slice = destination;
  header.flags = flags;
  header.route = {};
  header.group_miss = 0;  // It would leave a packet less room. A returned one asks again.
  ++header.hop_count;
  auto* cursor = reinterpret_cast<uint8_t*>(header.route.data());
  WriteField(cursor, sender.slice);
  WriteField(cursor, sender.id.epoch);
  WriteField(cursor, sender.id.sequence);
  header.route_length = reinterpret_cast<SliceId*>(cursor) - header.route.data();
}

Referral GetReferralSender(const PacketHeader& header) {
  Referral sender;
  const auto* cursor = reinterpret_cast<const uint8_t*>(header.route.data());
  ReadField(cursor, sender.slice);
  ReadField(cursor, sender.id.epoch);
  ReadField(cursor, sender.id.sequence);
  return sender;
}

void EncodeFlow(const packet::FlowKey& flow, proto::Flow& message) {
  message.set_tenant(ToNumber(flow.tenant));
  message.set_protocol(ToNumber(flow.protocol));
  message.set_inside_address(flow.inside.address.value);
  message.set_inside_port(flow.inside.port);
  message.set_remote_address(flow.remote.address.value);
  message.set_remote_port(flow.remote.port);
}

packet::FlowKey DecodeFlow(const proto::Flow& message) {
  return {static_cast<TenantId>(message.tenant()),
          static_cast<packet::Protocol>(message.protocol()),
          {{message.inside_address()}, static_cast<uint16_t>(message.inside_port())},
          {{message.remote_address()}, static_cast<uint16_t>(message.remote_port())}};
}

void EncodeReferral(const Referral& referral, proto::Referral& message) {
  message.set_slice(ToNumber(referral.slice));
  message.set_epoch(referral.id.epoch);
  message.set_sequence(referral.id.sequence);
}

void EncodeReferral(const packet::FlowKey& flow, const Referral& referral,
                    proto::Referral& message) {
  EncodeFlow(flow, *message.mutable_flow());
  EncodeReferral(referral, message);
}

Referral DecodeReferral(const proto::Referral& message) {
  return {static_cast<SliceId>(message.slice()), {message.epoch(), message.sequence()}};
}

void SendOverflowMessage(SliceContext& context, SliceId destination,
                         const proto::OverflowMessage& message) {
  context.output.SendMessage(destination, tunnel::Topic::kReferral,
                             AsBytes(message.SerializeAsString()));
}

}  // namespace shardnat::slice
