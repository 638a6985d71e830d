#include "tunnel/lookup_message.h"

#include <cstring>

#include "wire/records.h"

namespace shardnat::tunnel {
namespace {

struct NumberSection {
  ConnectionNumber number;
  CoarseTime host_send_time = 0;
};

}  // namespace

Buffer EncodeLookupPrefix(const LookupMessage& lookup, SliceMessageHeader& header) {
  const PacketMarks& marks = lookup.marks;
  header.route_length_and_marks = lookup.route_length | marks.GetFlags();
  header.has_group_miss = lookup.group_miss != 0;
  header.has_flow_tag = marks.flow_tag != kUnknownFlowTag;

  Buffer prefix;
  const auto append = [&](Bytes bytes) { prefix.insert(prefix.end(), bytes.begin(), bytes.end()); };
  append(wire::EncodeRecord(lookup.header));
  append(wire::EncodeRecord(lookup.route).first(lookup.route_length * sizeof(SliceId)));
  if (marks.connection_number.IsSet()) {
    append(wire::EncodeRecord(NumberSection{marks.connection_number, lookup.host_send_time}));
  }
  if (lookup.group_miss != 0) append(wire::EncodeRecord(lookup.group_miss));
  if (marks.flow_tag != kUnknownFlowTag) append(wire::EncodeRecord(marks.flow_tag));
  return prefix;
}

std::optional<LookupMessage> DecodeLookup(const SliceMessageHeader& header, Bytes body) {
  const uint8_t flags = header.route_length_and_marks;
  const uint8_t route_length = flags % PacketMarks::kAnsweredFlag;
  const bool has_number = (flags & PacketMarks::kNumberFlag) != 0;
  const size_t number_offset = sizeof(LookupHeader) + route_length * sizeof(SliceId);
  const size_t miss_offset = number_offset + (has_number ? sizeof(NumberSection) : 0);
  const size_t tag_offset = miss_offset + (header.has_group_miss != 0 ? sizeof(uint32_t) : 0);
  const size_t packet_offset = tag_offset + (header.has_flow_tag != 0 ? sizeof(FlowTag) : 0);
  if (route_length > kMaxRouteLength || body.size() < packet_offset) return std::nullopt;

  const NumberSection section =
      has_number ? LoadUnaligned<NumberSection>(body.data() + number_offset) : NumberSection();
  const FlowTag tag =
      header.has_flow_tag != 0 ? LoadUnaligned<FlowTag>(&body[tag_offset]) : kUnknownFlowTag;
  LookupMessage lookup{.header = LoadUnaligned<LookupHeader>(body.data()),
                       .route_length = route_length,
                       .marks = PacketMarks::FromFlags(flags, section.number, tag),
                       .host_send_time = section.host_send_time,
                       .packet = body.subspan(packet_offset)};
  if (header.has_group_miss != 0) lookup.group_miss = LoadUnaligned<uint32_t>(&body[miss_offset]);
  std::memcpy(lookup.route.data(), body.data() + sizeof(LookupHeader),
              route_length * sizeof(SliceId));
  return lookup;
}

}  // namespace shardnat::tunnel
