#include "nat/record_log.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/status.h"

namespace shardnat::nat {
namespace {

// A block has whole records, each after this header. Zero bytes follow the last.
struct SavedRecordHeader {
  int64_t time_ns = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;  // Also of the time, and of the record's number.
};
static_assert(sizeof(SavedRecordHeader) + RecordLog::kMaxRecordSize <= sizeof(Block::body));

uint32_t ComputeRecordChecksum(uint64_t record_number, int64_t time_ns, Bytes bytes) {
  return ComputeChecksum(bytes, MixBits(record_number) ^ time_ns);
}

}  // namespace

RecordLog::~RecordLog() {
  FreeBlocks(current_);
  if (rewrite_) FreeBlocks(*rewrite_);
}

void RecordLog::FreeBlocks(const Chain& chain) {
  for (Block* block : chain.blocks) storage_.FreeBlock(*block);
}

void RecordLog::AppendRecords(Time time, std::span<const Bytes> records) {
  for (const Bytes bytes : records) {
    AppendTo(current_, time, bytes);
    if (rewrite_) AppendTo(*rewrite_, time, bytes);
  }
  storage_.header().log_state.Store(current_.state);
}

void RecordLog::AppendTo(Chain& chain, Time time, Bytes bytes) {
  SHARDNAT_CHECK(!bytes.empty() && bytes.size() <= kMaxRecordSize);
  const size_t size = sizeof(SavedRecordHeader) + bytes.size();
  if (chain.blocks.empty() || chain.used_size + size > sizeof(Block::body)) {
    chain.blocks.push_back(&storage_.TakeBlock(GetBlockKind(chain.state), chain.blocks.size()));
    chain.used_size = 0;
  }
  uint8_t* output = &chain.blocks.back()->body[chain.used_size];
  const int64_t time_ns = time.time_since_epoch().count();
  StoreUnaligned(output, SavedRecordHeader{time_ns, static_cast<uint32_t>(bytes.size()),
                                           ComputeRecordChecksum(chain.state / 2, time_ns, bytes)});
  std::memcpy(output + sizeof(SavedRecordHeader), bytes.data(), bytes.size());
  chain.used_size += size;
  chain.state += 2;
}

bool RecordLog::IsRewriteDue(size_t extra_byte_count) const {
  constexpr size_t kMinGrowthBlockCount = 4;
  return !rewrite_ && current_.blocks.size() > rewritten_block_count_ * 3 / 2 +
                                                   kMinGrowthBlockCount +
                                                   extra_byte_count / sizeof(Block);
}

void RecordLog::StartRewrite() {
  SHARDNAT_CHECK(!rewrite_);
  rewrite_ = Chain{.state = ~current_.state & 1};
}

void RecordLog::FinishRewrite() {
  storage_.header().log_state.Store(rewrite_.value().state);
  FreeBlocks(current_);
  current_ = *std::exchange(rewrite_, std::nullopt);
  rewritten_block_count_ = current_.blocks.size();
}

absl::StatusOr<std::vector<RecordLog::Record>> RecordLog::ReadRecords(
    uint64_t state, std::span<const Block* const> blocks) {
  const uint64_t record_count = state / 2;
  std::vector<Record> records;
  for (const Block* block : blocks) {
    Bytes rest = block->body;
    while (records.size() < record_count && rest.size() > sizeof(SavedRecordHeader)) {
      const auto header = LoadUnaligned<SavedRecordHeader>(rest.data());
      rest = rest.subspan(sizeof(header));
      if (header.size == 0) break;
      const Bytes bytes = rest.first(std::min<size_t>(header.size, rest.size()));
      if (header.checksum != ComputeRecordChecksum(records.size(), header.time_ns, bytes)) {
        return MakeError(absl::StatusCode::kDataLoss, "record {} has a wrong checksum",
                         records.size());
      }
      records.push_back({Time(Duration(header.time_ns)), bytes});
      rest = rest.subspan(bytes.size());
    }
  }
  if (records.size() == record_count) return records;
  return MakeError(absl::StatusCode::kDataLoss, "a log has {} records, expected {}", records.size(),
                   record_count);
}

}  // namespace shardnat::nat
