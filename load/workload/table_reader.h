#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "config/toml_reader.h"
#include "load/workload/random_stream.h"
#include "load/workload/run_time.h"

namespace shardnat::load {

// Returns the index of `text` in `names`.
template <typename Output, typename Names>
absl::StatusOr<Output> ParseChoice(std::string_view text, const Names& names) {
  const auto match = std::find(names.begin(), names.end(), text);
  if (match != names.end()) return static_cast<Output>(match - names.begin());
  return MakeInvalidArgument("expected one of: {}, but got '{:.64}'", fmt::join(names, ", "), text);
}

// Reads the value types of the workload format from one table. As in config::TomlReader, an absent
// key leaves the output unchanged and errors are collected.
class TableReader {
 public:
  static constexpr double kMaxRate = 1e8;
  static constexpr double kMaxSeconds = 1e6;

  // `prefix` is empty for the top level, and otherwise ends with a dot.
  TableReader(config::TomlReader& reader, std::string prefix)
      : reader_(reader), prefix_(std::move(prefix)) {}

  TableReader GetTable(const std::string& key) const { return {reader_, prefix_ + key + "."}; }
  std::vector<TableReader> ListTables(const std::string& key) const;
  bool HasKey(const std::string& key) const { return reader_.HasKey(prefix_ + key); }
  bool HasTable(const std::string& key) const;
  // Records an error if `key` is absent. Returns `key`.
  std::string Require(std::string key) const;
  // Records the error `message` for `key` unless `condition` holds.
  void CheckCondition(bool condition, const std::string& key, std::string_view message) const;

  template <typename Output, typename... Parser>
  void ReadValue(const std::string& key, Output& output, const Parser&... parser) const {
    reader_.Read(prefix_ + key, output, parser...);
  }
  template <typename Item, typename Parser>
  void ReadArray(const std::string& key, std::vector<Item>& output, const Parser& parser) const {
    reader_.ReadArray(prefix_ + key, output, parser);
  }
  template <typename Number>
  void ReadNumber(const std::string& key, Number& output, std::type_identity_t<Number> minimum,
                  std::type_identity_t<Number> maximum) const {
    ReadValue(key, output, config::MakeNumberParser(minimum, maximum));
  }
  void ReadFraction(const std::string& key, double& output) const { ReadNumber(key, output, 0, 1); }

  // Output is Micros or an optional of it. The suffix of `key`, "_s" or "_ms", gives the unit.
  template <typename Output>
  void ReadDuration(const std::string& key, Output& output) const {
    std::optional<double> value;
    ReadValue(key, value, config::MakeNumberParser(0.0, kMaxSeconds));
    if (value) output = key.ends_with("_ms") ? FromMilliseconds(*value) : FromSeconds(*value);
  }

  // Sets `output` to the index of the value in `names`.
  template <typename Output, typename Names>
  void ReadChoice(const std::string& key, Output& output, const Names& names) const {
    ReadValue(key, output, [&](std::string_view text) { return ParseChoice<Output>(text, names); });
  }

  // Sets `output` to the index of the entry that the required `key` names.
  template <typename Entry>
  void ReadReference(const std::string& key, size_t& output,
                     const std::vector<Entry>& entries) const {
    std::vector<std::string> names;
    names.reserve(entries.size());
    for (const Entry& entry : entries) names.push_back(entry.name);
    ReadChoice(Require(key), output, names);
  }

  void ReadDistribution(const std::string& key, Distribution& output) const;

 private:
  config::TomlReader& reader_;
  std::string prefix_;
};

}  // namespace shardnat::load
