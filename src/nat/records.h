#pragma once

// The encoding of the table's log records and snapshot entries. A log record or a snapshot chunk
// is a sequence of entries. An entry is a type byte and fixed-size big-endian fields.
// The type byte is also the version: a changed layout gets a new value, and an unknown value is an
// error.

#include <cstdint>
#include <variant>

#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "nat/tcp_tracker.h"
#include "nat/tick.h"
#include "packet/flow_key.h"

namespace shardnat::nat {

// The type bytes from this value up are free for other records in the same log.
inline constexpr uint8_t kRecordTypeLimit = 64;
inline constexpr size_t kMaxEncodedRecordSize = 73;

// Each record's VisitFields() lists its fields in wire order, for both encoding and decoding.

struct Binding {
  Endpoint public_endpoint;
  packet::FlowKey flow;
  VmId vm{};
  uint32_t router_hint = 0;

  void VisitFields(auto visit) {
    visit(public_endpoint, flow.tenant, flow.protocol, flow.inside, flow.remote, vm, router_hint);
  }
};

// What packets change in a session.
struct FlowProgress {
  FlowState flow_state = 0;
  Tick last_packet_age = 0;
  TcpTracker tcp_tracker;

  void VisitFields(auto visit) {
    visit(flow_state, last_packet_age);
    tcp_tracker.VisitFields(visit);
  }
};

struct CreateRecord {
  Binding binding;
  uint32_t syn_sequence = 0;  // Only for TCP.

  void VisitFields(auto visit) {
    binding.VisitFields(visit);
    visit(syn_sequence);
  }
};

// Logged at once for a change of the flow state, and otherwise as a checkpoint.
struct UpdateRecord {
  Endpoint public_endpoint;
  FlowProgress progress;

  void VisitFields(auto visit) {
    visit(public_endpoint);
    progress.VisitFields(visit);
  }
};

// An existing session, in a snapshot or because it is unconfirmed.
struct SessionRecord {
  Binding binding;
  FlowProgress progress;
  Tick age = 0;
  Tick takeover_age = 0;  // Of the last takeover that may have lost one of its checkpoints.

  void VisitFields(auto visit) {
    binding.VisitFields(visit);
    progress.VisitFields(visit);
    visit(age, takeover_age);
  }
};

// Has what the quarantine needs, because a learner may not have received the session.
struct DeleteRecord {
  Endpoint public_endpoint;
  TenantId tenant{};
  Endpoint remote;

  void VisitFields(auto visit) { visit(public_endpoint, tenant, remote); }
};

// A Delete from before the snapshot. A snapshot lists them from the newest to the oldest.
struct QuarantineRecord {
  Endpoint public_endpoint;
  TenantId tenant{};
  Endpoint remote;
  Tick age = 0;

  void VisitFields(auto visit) { visit(public_endpoint, tenant, remote, age); }
};

// The quarantine of all ports that follows a reset.
struct FullQuarantineRecord {
  Tick remaining_ticks = 0;

  void VisitFields(auto visit) { visit(remaining_ticks); }
};

// Starts a snapshot, so that a replica with another port range refuses it.
struct PortRangeRecord {
  uint16_t first_port = 0;
  uint16_t last_port = 0;

  void VisitFields(auto visit) { visit(first_port, last_port); }
};

// The type byte is 1 + the index in this list, so new alternatives go at its end.
using Record = std::variant<CreateRecord, UpdateRecord, DeleteRecord, QuarantineRecord,
                            FullQuarantineRecord, PortRangeRecord, SessionRecord>;

// Writes `record` to `output`, which has at least kMaxEncodedRecordSize bytes. Returns the size.
size_t EncodeRecord(Record record, MutableBytes output);

// Decodes the first record of the non-empty `input` and removes it from `input`. The values of the
// fields are not validated.
absl::StatusOr<Record> DecodeRecord(Bytes& input);

}  // namespace shardnat::nat
