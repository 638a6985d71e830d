#include "replication/messages.h"

#include <algorithm>
#include <array>
#include <concepts>
#include <tuple>

#include "base/check.h"
#include "base/field_codec.h"
#include "base/variant.h"
#include "store/keys.h"

namespace shardnat::replication {
namespace {

// A message is the slice id, the index of the alternative, and these fields in network byte order.
// A byte string or a record extends to the end of the message. A list follows its one-byte length.
constexpr size_t kHeaderSize = 3;

auto TieFields(Offer& offer) {
  return std::tie(offer.stream, offer.follower_incarnation, offer.is_continuation, offer.record);
}
auto TieFields(Segment& segment) {
  return std::tie(segment.is_deferrable, segment.stream, segment.sequence, segment.transmission,
                  segment.echoed_time, segment.items);
}
auto TieFields(Ack& ack) {
  return std::tie(ack.stream, ack.offered_generation, ack.next_sequence, ack.buffered_mask,
                  ack.highest_transmission, ack.send_time, ack.health, ack.snapshot_count,
                  ack.table_room.is_full, ack.table_room.tenants_over_share, ack.can_be_partial,
                  ack.window_extension, ack.is_preparing);
}
auto TieFields(CommitNotice& notice) {
  return std::tie(notice.stream, notice.committed_sequence, notice.grant_sequence,
                  notice.request_time, notice.grant.lease, notice.grant.confirmation_age);
}
auto TieFields(LeaseQuery& query) { return std::tie(query.asking_slice, query.record); }
auto TieFields(LeaseReturn& lease_return) {
  return std::tie(lease_return.slice, lease_return.generation);
}
auto TieFields(Reject& reject) { return std::tie(reject.stream); }
auto TieFields(Release& release) { return std::tie(release.stream); }
auto TieFields(RecordNotice& notice) { return std::tie(notice.record); }
auto TieFields(StepDown& step_down) {
  return std::tie(step_down.is_log_complete, step_down.stale_lease, step_down.record);
}
auto TieFields(WitnessQuery& query) { return std::tie(query.generation, query.owner); }
auto TieFields(WitnessReport& report) {
  return std::tie(report.generation, report.hears_owner, report.knows_later_record);
}

class FieldWriter {
 public:
  void Write(Bytes bytes) { std::copy(bytes.begin(), bytes.end(), ReserveBytes(bytes.size())); }
  template <std::unsigned_integral Number>
  void Write(Number number) {
    uint8_t* cursor = ReserveBytes(sizeof(Number));
    WriteField(cursor, number);
  }
  void Write(std::optional<bool> flag) {
    if (flag) Write(*flag);
  }
  void Write(SliceId slice) { Write(ToNumber(slice)); }
  void Write(Health health) { Write(ToNumber(health)); }
  void Write(Duration duration) { Write(static_cast<uint64_t>(duration.count())); }
  void Write(Time time) { Write(time.time_since_epoch()); }
  void Write(StreamId stream) {
    Write(stream.epoch);
    Write(stream.number);
  }
  void Write(store::ReplicaId replica) {
    Write(ToNumber(replica.shard));
    Write(replica.incarnation);
  }
  void Write(const std::vector<TenantId>& tenants) {
    SHARDNAT_CHECK(tenants.size() <= UINT8_MAX);
    Write(static_cast<uint8_t>(tenants.size()));
    for (const TenantId tenant : tenants) Write(ToNumber(tenant));
  }
  void Write(const WindowExtension& extension) {
    if (extension.segment_count == 0) return;
    Write(extension.segment_count);
    Write(static_cast<uint8_t>(extension.buffered_masks.size()));
    for (const uint64_t mask : extension.buffered_masks) Write(mask);
  }
  void Write(const store::SliceRecord& record) {
    Write(static_cast<uint64_t>(record.revision));
    Write(AsBytes(store::EncodeRecord(record).value));
  }

  Bytes GetBytes() const { return Bytes(buffer_).first(size_); }

 private:
  uint8_t* ReserveBytes(size_t count) {
    SHARDNAT_CHECK(count <= buffer_.size() - size_);
    return buffer_.data() + std::exchange(size_, size_ + count);
  }

  std::array<uint8_t, kMaxMessageSize> buffer_;
  size_t size_ = 0;
};

// Each Read() returns whether the field was well-formed.
class FieldReader {
 public:
  FieldReader(SliceId slice, Bytes bytes) : slice_(slice), bytes_(bytes) {}

  bool Read(Bytes& bytes) {
    bytes = std::exchange(bytes_, {});
    return bytes.size() <= kMaxItemsSize;
  }
  template <std::unsigned_integral Number>
  bool Read(Number& number) {
    if (bytes_.size() < sizeof(Number)) return false;
    const uint8_t* cursor = bytes_.data();
    ReadField(cursor, number);
    bytes_ = bytes_.subspan(sizeof(Number));
    return true;
  }
  bool Read(std::optional<bool>& flag) { return bytes_.empty() || Read(flag.emplace()); }
  bool Read(SliceId& slice) {
    std::underlying_type_t<SliceId> number = 0;
    if (!Read(number)) return false;
    slice = SliceId{number};
    return true;
  }
  bool Read(Health& health) {
    uint8_t number = 0;
    if (!Read(number)) return false;
    health = Health{number};
    return health <= Health::kHealthy;
  }
  bool Read(Duration& duration) {
    uint64_t count = 0;
    if (!Read(count)) return false;
    duration = Duration(static_cast<Duration::rep>(count));
    return true;
  }
  bool Read(Time& time) {
    Duration since_epoch{};
    if (!Read(since_epoch)) return false;
    time = Time(since_epoch);
    return true;
  }
  bool Read(StreamId& stream) { return Read(stream.epoch) && Read(stream.number); }
  bool Read(store::ReplicaId& replica) {
    std::underlying_type_t<ShardId> number = 0;
    if (!Read(number)) return false;
    replica.shard = ShardId{number};
    return Read(replica.incarnation);
  }
  bool Read(std::vector<TenantId>& tenants) {
    uint8_t count = 0;
    if (!Read(count)) return false;
    for (std::underlying_type_t<TenantId> number = 0; count > 0 && Read(number); --count) {
      tenants.push_back(TenantId{number});
    }
    return count == 0;
  }
  bool Read(WindowExtension& extension) {
    if (bytes_.empty()) return true;
    uint8_t count = 0;
    if (!Read(extension.segment_count) || !Read(count)) return false;
    for (uint64_t mask = 0; count > 0 && Read(mask); --count) {
      extension.buffered_masks.push_back(mask);
    }
    return count == 0;
  }
  bool Read(store::SliceRecord& record) {
    uint64_t revision = 0;
    Bytes value;
    if (!Read(revision) || !Read(value)) return false;
    const auto decoded =
        store::DecodeSliceRecord({store::GetSliceKey(slice_), std::string(AsStringView(value)),
                                  static_cast<store::Revision>(revision)});
    if (!decoded.ok()) return false;
    record = *decoded;
    return record.id == slice_;
  }

 private:
  SliceId slice_;
  Bytes bytes_;
};

}  // namespace

void EncodeMessage(SliceId slice, const Message& message, absl::FunctionRef<void(Bytes)> send) {
  FieldWriter writer;
  writer.Write(ToNumber(slice));
  writer.Write(static_cast<uint8_t>(message.index()));
  const auto write_fields = [&](const auto&... fields) { (writer.Write(fields), ...); };
  std::visit([&](auto body) { std::apply(write_fields, TieFields(body)); }, message);
  send(writer.GetBytes());
}

void SendMessage(Context& context, SliceId slice, ShardId shard, const Message& message) {
  EncodeMessage(slice, message,
                [&](Bytes bytes) { context.environment.SendToPeer(slice, shard, bytes); });
}

std::optional<SliceId> ParseSliceId(Bytes message) {
  if (message.size() < kHeaderSize) return std::nullopt;
  return SliceId{Load16(message.data())};
}

std::optional<Message> ParseMessage(Bytes bytes) {
  const std::optional<SliceId> slice = ParseSliceId(bytes);
  if (!slice) return std::nullopt;
  FieldReader reader(*slice, bytes.subspan(kHeaderSize));
  const auto read_fields = [&](auto&... fields) { return (reader.Read(fields) && ...); };
  const auto read_body = [&](auto& body) { return std::apply(read_fields, TieFields(body)); };
  std::optional<Message> message = MakeAlternative<Message>(bytes[sizeof(SliceId)]);
  if (message && !std::visit(read_body, *message)) message.reset();
  return message;
}

bool IsDeferrable(Bytes message) {
  return message[sizeof(SliceId)] == Message(Segment{}).index() && message[kHeaderSize] != 0;
}

std::optional<WitnessQuery> ParseWitnessQuery(Bytes bytes) {
  if (bytes.size() < kHeaderSize || bytes[sizeof(SliceId)] != Message(WitnessQuery{}).index()) {
    return std::nullopt;
  }
  const std::optional<Message> message = ParseMessage(bytes);
  return message ? std::optional(std::get<WitnessQuery>(*message)) : std::nullopt;
}

void AppendItem(const Item& item, std::vector<uint8_t>& items) {
  std::array<uint8_t, Item::kHeaderSize> header = {ToNumber(item.kind)};
  Store16(&header[1], static_cast<uint16_t>(item.body.size()));
  items.insert(items.end(), header.begin(), header.end());
  items.insert(items.end(), item.body.begin(), item.body.end());
}

std::optional<Item> TakeItem(Bytes& items) {
  if (items.size() < Item::kHeaderSize || items[0] > ToNumber(ItemKind::kSnapshotEnd)) {
    return std::nullopt;
  }
  const size_t body_size = Load16(&items[1]);
  if (body_size > items.size() - Item::kHeaderSize) return std::nullopt;
  const Item item{ItemKind{items[0]}, items.subspan(Item::kHeaderSize, body_size)};
  items = items.subspan(Item::kHeaderSize + body_size);
  return item;
}

}  // namespace shardnat::replication
