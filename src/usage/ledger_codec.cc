// EncodeLedger() and DecodeLedger() of usage/ledger.h.

#include "absl/strings/escaping.h"
#include "base/bytes.h"
#include "base/status.h"
#include "usage/file_format.h"
#include "usage/ledger.h"
#include "usage/usage.pb.h"

namespace shardnat::usage {
namespace {

constexpr size_t kChecksumSize = 4;
// Ten years of 100 shards. It bounds the memory that a short text can claim.
constexpr uint64_t kMaxLedgerFileCount = 10'000'000;

// `end` is that of the last run.
void AppendToRuns(const FileId& id, uint32_t version, Minute& end, proto::Ledger::Runs& runs) {
  const int last = runs.versions_size() - 1;
  if (last >= 0 && id.start == end && runs.versions(last) == version) {
    runs.set_lengths(last, runs.lengths(last) + 1);
  } else {
    runs.add_offsets(id.start - end);
    runs.add_lengths(1);
    runs.add_versions(version);
  }
  end = id.GetPeriod().end;
}

// `id` starts at minute 0. Returns false if `runs` is malformed.
bool ExpandRuns(const proto::Ledger::Runs& runs, FileId id, Ledger& ledger) {
  const int run_count = runs.offsets_size();
  if (runs.lengths_size() != run_count || runs.versions_size() != run_count) return false;
  const uint64_t file_length = id.GetPeriod().end;
  for (int index = 0; index < run_count; ++index) {
    const uint64_t start = uint64_t{id.start} + runs.offsets(index);
    if (start % file_length != 0 || start + runs.lengths(index) * file_length > UINT32_MAX ||
        ledger.versions.size() + runs.lengths(index) > kMaxLedgerFileCount) {
      return false;
    }
    id.start = static_cast<Minute>(start);
    for (uint32_t count = 0; count < runs.lengths(index); ++count) {
      ledger.versions.emplace_hint(ledger.versions.end(), id, runs.versions(index));
      id.start = id.GetPeriod().end;
    }
  }
  return true;
}

bool DecodeWriter(const proto::Ledger::Writer& writer, Ledger& ledger) {
  const FileId id = {static_cast<ShardId>(writer.shard()), writer.incarnation()};
  if (writer.final_end() > 0) ledger.final_ends[id.GetWriter()] = writer.final_end();
  for (const proto::Ledger::Move& move : writer.moves()) {
    const Period period = {move.start_minute(), move.start_minute() + move.minute_count()};
    FileId file = {id.shard, id.incarnation, period.start};
    if (move.is_from_hour_file()) file = file.GetHourFile();
    if (period.end <= period.start || !file.GetPeriod().Contains(period)) return false;
    ledger.moves.push_back(
        {{file, move.version()}, period, move.base_version(), move.target_minute()});
  }
  return ExpandRuns(writer.minutes(), id, ledger) &&
         ExpandRuns(writer.hours(), id.GetHourFile(), ledger);
}

}  // namespace

std::string EncodeLedger(const Ledger& ledger) {
  struct WriterState {
    proto::Ledger::Writer message;
    Minute minutes_end = 0;
    Minute hours_end = 0;
  };
  std::map<WriterId, WriterState> writers;
  for (const auto& [writer, end] : ledger.final_ends) writers[writer].message.set_final_end(end);
  for (const auto& [id, version] : ledger.versions) {
    auto& [message, minutes_end, hours_end] = writers[id.GetWriter()];
    AppendToRuns(id, version, id.is_minute ? minutes_end : hours_end,
                 id.is_minute ? *message.mutable_minutes() : *message.mutable_hours());
  }
  for (const Move& move : ledger.moves) {
    proto::Ledger::Move& entry = *writers[move.file.id.GetWriter()].message.add_moves();
    entry.set_start_minute(move.period.start);
    entry.set_minute_count(move.period.end - move.period.start);
    entry.set_is_from_hour_file(!move.file.id.is_minute);
    entry.set_version(move.file.version);
    entry.set_base_version(move.base_version);
    entry.set_target_minute(move.target);
  }
  proto::Ledger message;
  message.set_sequence(ledger.sequence);
  message.set_start_minute(ledger.sealed.start);
  message.set_end_minute(ledger.sealed.end);
  for (auto& [writer, state] : writers) {
    state.message.set_shard(ToNumber(writer.shard));
    state.message.set_incarnation(writer.incarnation);
    *message.add_writers() = std::move(state.message);
  }
  std::string data = message.SerializeAsString();
  std::array<uint8_t, kChecksumSize> checksum{};
  Store32(checksum.data(), ComputeCrc32(data));
  return absl::Base64Escape(data.append(checksum.begin(), checksum.end()));
}

absl::StatusOr<Ledger> DecodeLedger(std::string_view text) {
  absl::Status damage = absl::DataLossError("the usage ledger is damaged");
  std::string data;
  if (!absl::Base64Unescape(std::string(text), &data) || data.size() < kChecksumSize) return damage;
  const uint32_t checksum = Load32(AsBytes(data).last(kChecksumSize).data());
  data.resize(data.size() - kChecksumSize);
  proto::Ledger message;
  if (ComputeCrc32(data) != checksum || !message.ParseFromString(data)) return damage;
  Ledger ledger = {message.sequence(), {message.start_minute(), message.end_minute()}};
  for (const proto::Ledger::Writer& writer : message.writers()) {
    if (!DecodeWriter(writer, ledger)) return damage;
  }
  return ledger;
}

}  // namespace shardnat::usage
