#pragma once

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::load {

// A part's clock minus that of part 0.
struct ClockOffset {
  Duration value{};
  Duration max_error{};
};

// The processes that share a run, one on each machine. This base class is a run of one part.
//
// All but the const methods are collective: every part must make the same calls in the same order,
// from one thread at a time. After a failure they return at once, as if the other parts had sent
// nothing, and GetStatus() tells the cause. Rows travel as bytes, so all parts need the same build.
class PartGroup {
 public:
  virtual ~PartGroup() = default;

  virtual size_t GetIndex() const { return 0; }
  virtual size_t GetCount() const { return 1; }
  virtual absl::Status GetStatus() const { return absl::OkStatus(); }
  // Also fails if a part has exited, so call it only while a collective call is still to come.
  virtual absl::Status CheckConnections() const { return absl::OkStatus(); }
  // The coordinator issues the operator commands, samples the routes and writes the report.
  bool IsCoordinator() const { return GetIndex() == 0; }

  // Sends `messages[N]` to part N. Returns the message from each part, this one included.
  virtual std::vector<std::string> ExchangeMessages(std::vector<std::string> messages) {
    return messages;
  }
  // Returns one offset for each part.
  virtual std::vector<ClockOffset> MeasureClocks() { return {{}}; }

  std::vector<std::string> GatherMessages(const std::string& message) {
    return ExchangeMessages(std::vector(GetCount(), message));
  }
  absl::Status WaitForAllParts() {
    GatherMessages("");
    return GetStatus();
  }

  // Sends `rows[N]` to part N. Returns the rows from all parts, in the order of the parts.
  template <typename Row>
  std::vector<Row> ExchangeRows(std::vector<std::vector<Row>> rows) {
    std::vector<std::string> messages(GetCount());
    for (size_t part = 0; part < GetCount(); ++part) {
      messages[part] = EncodeRows<Row>(std::exchange(rows[part], {}));
    }
    return DecodeRows<Row>(ExchangeMessages(std::move(messages)));
  }
  template <typename Row>
  std::vector<Row> GatherRows(const std::vector<Row>& rows) {
    return DecodeRows<Row>(GatherMessages(EncodeRows<Row>(rows)));
  }

  // Replaces each of `rows` by its combination over all parts, which pass equally many.
  template <typename Row, typename Combine>
  void ReduceRows(std::vector<Row>& rows, const Combine& combine) {
    // Each part combines one share of the rows.
    std::vector<std::vector<Row>> shares;
    const auto get_start = [&](size_t part) {
      return rows.begin() + rows.size() * part / GetCount();
    };
    shares.reserve(GetCount());
    for (size_t part = 0; part < GetCount(); ++part)
      shares.emplace_back(get_start(part), get_start(part + 1));
    const size_t share_size = shares[GetIndex()].size();
    std::vector<Row> totals = ExchangeRows(std::move(shares));
    for (size_t index = share_size; share_size > 0 && index < totals.size(); ++index)
      combine(totals[index % share_size], totals[index]);
    totals.resize(share_size);
    if (totals = GatherRows(totals); totals.size() == rows.size()) rows = std::move(totals);
  }
  template <typename Row>
  void SumRows(std::vector<Row>& rows) {
    ReduceRows(rows, [](Row& total, const Row& row) { total += row; });
  }
  double SumValue(double value) {
    std::vector<double> values = {value};
    SumRows(values);
    return values.front();
  }
  template <typename Key>
  std::set<Key> UniteSets(const std::set<Key>& keys) {
    const std::vector<Key> all_keys = GatherRows(std::vector(keys.begin(), keys.end()));
    return {all_keys.begin(), all_keys.end()};
  }
  // For a small map, whose keys may differ between the parts.
  template <typename Key>
  std::map<Key, double> SumCounts(const std::map<Key, double>& counts) {
    struct Entry {
      Key key;
      double count;
    };
    std::vector<Entry> entries;
    entries.reserve(counts.size());
    for (const auto& [key, count] : counts) entries.push_back({key, count});
    std::map<Key, double> totals;
    for (const Entry& entry : GatherRows(entries)) totals[entry.key] += entry.count;
    return totals;
  }
  template <typename Value>
  Value FindMaximum(Value value) {
    return std::ranges::max(GatherRows(std::vector{value}));
  }

 private:
  template <typename Row>
  static std::string EncodeRows(std::span<const Row> rows) {
    static_assert(std::is_trivially_copyable_v<Row>);
    return {reinterpret_cast<const char*>(rows.data()), rows.size_bytes()};
  }

  template <typename Row>
  static std::vector<Row> DecodeRows(std::vector<std::string> messages) {
    std::vector<Row> rows;
    for (std::string& message : messages) {
      const size_t count = message.size() / sizeof(Row);
      if (count == 0) continue;
      rows.resize(rows.size() + count);
      std::memcpy(static_cast<void*>(&rows[rows.size() - count]), message.data(),
                  count * sizeof(Row));
      std::string().swap(message);
    }
    return rows;
  }
};

}  // namespace shardnat::load
