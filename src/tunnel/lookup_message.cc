#include "tunnel/lookup_message.h"

#include <cstring>

#include "wire/records.h"

namespace shardnat::tunnel {

Buffer EncodeLookupPrefix(const LookupMessage& lookup, SliceMessageHeader& header) {
  const PacketMarks& marks = lookup.marks;
  header.route_length_and_marks = lookup.route_length | marks.GetFlags();

  Buffer prefix;
  const auto append = [&](Bytes bytes) { prefix.insert(prefix.end(), bytes.begin(), bytes.end()); };
  append(wire::EncodeRecord(lookup.header));
  append(wire::EncodeRecord(lookup.route).first(lookup.route_length * sizeof(SliceId)));
  if (marks.connection_number.IsSet()) append(wire::EncodeRecord(marks.connection_number));
  return prefix;
}

std::optional<LookupMessage> DecodeLookup(const SliceMessageHeader& header, Bytes body) {
  const uint8_t flags = header.route_length_and_marks;
  const uint8_t route_length = flags % PacketMarks::kNumberFlag;
  const bool has_number = (flags & PacketMarks::kNumberFlag) != 0;
  const size_t number_offset = sizeof(LookupHeader) + route_length * sizeof(SliceId);
  const size_t packet_offset = number_offset + (has_number ? sizeof(ConnectionNumber) : 0);
  if (route_length > kMaxRouteLength || body.size() < packet_offset) return std::nullopt;

  const ConnectionNumber number = has_number
                                      ? LoadUnaligned<ConnectionNumber>(body.data() + number_offset)
                                      : ConnectionNumber();
  LookupMessage lookup{.header = LoadUnaligned<LookupHeader>(body.data()),
                       .route_length = route_length,
                       .marks = PacketMarks::FromFlags(flags, number),
                       .packet = body.subspan(packet_offset)};
  std::memcpy(lookup.route.data(), body.data() + sizeof(LookupHeader),
              route_length * sizeof(SliceId));
  return lookup;
}

}  // namespace shardnat::tunnel
