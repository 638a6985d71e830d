#include "flowlog/ipfix_encoder.h"

#include <array>
#include <utility>

#include "base/field_codec.h"

namespace shardnat::flowlog {
namespace {

constexpr uint16_t kIpfixVersion = 10;
constexpr uint16_t kTemplateSetId = 2;
constexpr uint16_t kFirstTemplateId = 256;
constexpr uint8_t kNat44SessionCreate = 4;
constexpr uint8_t kNat44SessionDelete = 5;

// IANA's IPFIX information elements.
enum class Element : uint16_t {
  kProtocolIdentifier = 4,
  kSourceTransportPort = 7,
  kSourceIpv4Address = 8,
  kDestinationTransportPort = 11,
  kDestinationIpv4Address = 12,
  kPostNatSourceIpv4Address = 225,
  kPostNaptSourceTransportPort = 227,
  kNatEvent = 230,
  kIngressVrfId = 234,
  kObservationTimeMilliseconds = 323,
};

// Calls `visit(element, value)` for each field. This defines both the template and the data.
void VisitFields(const BindingRecord& record, bool has_destination, auto visit) {
  visit(Element::kObservationTimeMilliseconds, ToUnixMilliseconds(record.time));
  visit(Element::kNatEvent, IsPortRelease(record.kind) ? kNat44SessionDelete : kNat44SessionCreate);
  visit(Element::kIngressVrfId, record.flow.tenant);
  visit(Element::kProtocolIdentifier, record.flow.protocol);
  visit(Element::kSourceIpv4Address, record.flow.inside.address.value);
  visit(Element::kSourceTransportPort, record.flow.inside.port);
  visit(Element::kPostNatSourceIpv4Address, record.public_endpoint.address.value);
  visit(Element::kPostNaptSourceTransportPort, record.public_endpoint.port);
  if (!has_destination) return;
  visit(Element::kDestinationIpv4Address, record.flow.remote.address.value);
  visit(Element::kDestinationTransportPort, record.flow.remote.port);
}

// Writes `tag`, the total length and a body, which is the layout of both a message and a set.
void WriteWithLength(uint8_t*& cursor, uint16_t tag, absl::FunctionRef<void()> write_body) {
  uint8_t* start = cursor;
  WriteField(cursor, tag);
  WriteField(cursor, uint16_t{0});
  write_body();
  Store16(start + sizeof(tag), cursor - start);
}

void WriteTemplate(uint8_t*& cursor, uint16_t template_id, bool has_destination) {
  uint16_t field_count = 0;
  VisitFields({}, has_destination, [&](Element, auto) { ++field_count; });
  WriteField(cursor, template_id);
  WriteField(cursor, field_count);
  VisitFields({}, has_destination, [&](Element element, auto value) {
    WriteField(cursor, element);
    WriteField(cursor, uint16_t{sizeof(value)});
  });
}

}  // namespace

void IpfixEncoder::EncodeMessages(WallTime now, std::span<const BindingRecord> records,
                                  absl::FunctionRef<void(Bytes)> send) {
  const uint16_t template_id = kFirstTemplateId + has_destinations_;
  const uint32_t export_seconds = ToUnixMilliseconds(now) / 1000;
  size_t record_size = 0;
  VisitFields({}, has_destinations_, [&](Element, auto value) { record_size += sizeof(value); });

  while (!records.empty()) {
    std::array<uint8_t, kMaxMessageSize> message;
    uint8_t* cursor = message.data();
    const auto write_records = [&] {
      while (!records.empty() && cursor - message.data() + record_size <= message.size()) {
        VisitFields(records.front(), has_destinations_,
                    [&](Element, auto value) { WriteField(cursor, value); });
        records = records.subspan(1);
        ++sequence_number_;
      }
    };
    WriteWithLength(cursor, kIpfixVersion, [&] {
      WriteField(cursor, export_seconds);
      WriteField(cursor, sequence_number_);
      WriteField(cursor, observation_domain_);
      if (std::exchange(template_export_seconds_, export_seconds) != export_seconds) {
        WriteWithLength(cursor, kTemplateSetId,
                        [&] { WriteTemplate(cursor, template_id, has_destinations_); });
      }
      WriteWithLength(cursor, template_id, write_records);
    });
    send(Bytes(message.data(), cursor));
  }
}

}  // namespace shardnat::flowlog
