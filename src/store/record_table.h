#pragma once

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

namespace shardnat::store {

// Records in the order of their ids, stored in immutable chunks that copies of the table share. A
// snapshot of the cluster therefore costs only the chunks that differ from the previous snapshot.
template <typename Record>
class RecordTable {
 public:
  using Id = decltype(Record::id);
  using Entry = std::pair<Id, Record>;

 private:
  using Chunk = std::vector<Entry>;  // Never empty.
  using ChunkPointer = std::shared_ptr<const Chunk>;
  using Chunks = std::vector<ChunkPointer>;

 public:
  class Iterator {
   public:
    using iterator_category = std::bidirectional_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;
    using pointer = const Entry*;
    using reference = const Entry&;

    Iterator() = default;

    reference operator*() const { return (**chunk_)[index_]; }
    pointer operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == (*chunk_)->size()) *this = Iterator(chunk_ + 1, 0);
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
    Iterator& operator--() {
      if (index_ == 0) index_ = (*--chunk_)->size();
      --index_;
      return *this;
    }
    Iterator operator--(int) { return std::exchange(*this, std::prev(*this)); }
    bool operator==(const Iterator&) const = default;

   private:
    friend RecordTable;

    Iterator(const ChunkPointer* chunk, size_t index) : chunk_(chunk), index_(index) {}

    const ChunkPointer* chunk_ = nullptr;
    size_t index_ = 0;
  };

  Iterator begin() const { return {chunks_->data(), 0}; }
  Iterator end() const { return {chunks_->data() + chunks_->size(), 0}; }
  size_t size() const { return size_; }

  // Returns the first entry whose id is not less than `id`.
  Iterator FindLowerBound(const Id& id) const {
    const auto chunk = std::ranges::lower_bound(*chunks_, id, std::less(), GetLastId);
    if (chunk == chunks_->end()) return end();
    const auto entry = std::ranges::lower_bound(**chunk, id, std::less(), &Entry::first);
    return {&*chunk, static_cast<size_t>(entry - (*chunk)->begin())};
  }

  // Returns null if there is no such record.
  const Record* Find(const Id& id) const {
    const Iterator entry = FindLowerBound(id);
    return entry == end() || id < entry->first ? nullptr : &entry->second;
  }

  // A constant-time test that implies equal contents.
  bool SharesStorageWith(const RecordTable& other) const { return chunks_ == other.chunks_; }

  // Calls `visit(old_record, new_record)`, in the order of ids, wherever `old_table` and this table
  // differ. A pointer is null if its table lacks the id. Shared chunks are not read.
  template <typename Visitor>
  void VisitChangesSince(const RecordTable& old_table, const Visitor& visit) const {
    const Record* const absent = nullptr;
    Iterator old_entry = old_table.begin();
    Iterator new_entry = begin();
    while (old_entry != old_table.end() && new_entry != end()) {
      if (*old_entry.chunk_ == *new_entry.chunk_) {
        old_entry = {old_entry.chunk_ + 1, 0};
        new_entry = {new_entry.chunk_ + 1, 0};
      } else if (old_entry->first < new_entry->first) {
        visit(&(old_entry++)->second, absent);
      } else if (new_entry->first < old_entry->first) {
        visit(absent, &(new_entry++)->second);
      } else {
        if (old_entry->second != new_entry->second) visit(&old_entry->second, &new_entry->second);
        ++old_entry;
        ++new_entry;
      }
    }
    for (; old_entry != old_table.end(); ++old_entry) visit(&old_entry->second, absent);
    for (; new_entry != end(); ++new_entry) visit(absent, &new_entry->second);
  }

  // Inserts or replaces `records`. Of several with one id, the last counts. Copies the chunks that
  // change, and one pointer for each other chunk.
  void Put(std::vector<Record> records) {
    if (records.empty()) return;
    std::ranges::stable_sort(records, std::less(), &Record::id);
    Chunks chunks;
    if (chunks_->empty()) AppendMerged({}, records.begin(), records.end(), chunks);
    auto first = records.begin();
    for (const ChunkPointer& chunk : *chunks_) {
      const auto last = chunk == chunks_->back()
                            ? records.end()
                            : std::ranges::upper_bound(first, records.end(), GetLastId(chunk),
                                                       std::less(), &Record::id);
      if (first == last) {
        chunks.push_back(chunk);
      } else {
        AppendMerged(*chunk, std::exchange(first, last), last, chunks);
      }
    }
    chunks_ = std::make_shared<const Chunks>(std::move(chunks));
  }

 private:
  using RecordIterator = typename std::vector<Record>::iterator;

  // A chunk splits when it reaches twice this size.
  static constexpr size_t kSplitChunkSize = 256;

  static const Id& GetLastId(const ChunkPointer& chunk) { return chunk->back().first; }

  // Appends to `chunks` the entries of `chunk`, overridden by the sorted records [first, last).
  void AppendMerged(const Chunk& chunk, RecordIterator first, RecordIterator last, Chunks& chunks) {
    Chunk merged;
    auto entry = chunk.begin();
    for (; first != last; ++first) {
      while (entry != chunk.end() && !(first->id < entry->first)) merged.push_back(*entry++);
      if (!merged.empty() && merged.back().first == first->id) merged.pop_back();
      merged.emplace_back(Id(first->id), std::move(*first));
    }
    merged.insert(merged.end(), entry, chunk.end());
    size_ += merged.size() - chunk.size();
    const size_t part_count = std::max<size_t>(merged.size() / kSplitChunkSize, 1);
    const auto get_boundary = [&](size_t part) {
      return std::make_move_iterator(merged.data() + merged.size() * part / part_count);
    };
    for (size_t part = 0; part < part_count; ++part) {
      chunks.push_back(std::make_shared<const Chunk>(get_boundary(part), get_boundary(part + 1)));
    }
  }

  std::shared_ptr<const Chunks> chunks_ = std::make_shared<const Chunks>();
  size_t size_ = 0;
};

}  // namespace shardnat::store
