#include "load/workload/table_reader.h"

#include <array>

#include "base/ids.h"

namespace shardnat::load {

std::vector<TableReader> TableReader::ListTables(const std::string& key) const {
  std::vector<TableReader> tables;
  for (const std::string& prefix : reader_.ListTables(prefix_ + key)) {
    tables.emplace_back(reader_, prefix);
  }
  return tables;
}

bool TableReader::HasTable(const std::string& key) const {
  const std::string prefix = prefix_ + key + ".";
  const auto entry = reader_.GetDocument().lower_bound(prefix);
  return entry != reader_.GetDocument().end() && entry->first.starts_with(prefix);
}

std::string TableReader::Require(std::string key) const {
  reader_.Require(prefix_ + key);
  return key;
}

void TableReader::CheckCondition(bool condition, const std::string& key,
                                 std::string_view message) const {
  if (!condition) reader_.CheckStatus(prefix_ + key, MakeInvalidArgument("{}", message));
}

void TableReader::ReadDistribution(const std::string& key, Distribution& output) const {
  constexpr std::array<std::string_view, 3> kKindNames = {"constant", "exponential", "lognormal"};
  constexpr std::array kLocationKeys = {"value", "mean", "median"};
  constexpr double kMaxSigma = 10;

  CheckCondition(!HasKey(key), key, "expected a table with the key 'distribution'");
  const TableReader table = GetTable(key);
  table.ReadChoice("distribution", output.kind, kKindNames);
  if (!HasTable(key)) return;
  table.Require("distribution");
  table.ReadNumber(table.Require(kLocationKeys[ToNumber(output.kind)]), output.location, 0,
                   Distribution::kMaxValue);
  if (output.kind == Distribution::Kind::kLognormal) {
    table.ReadNumber(table.Require("sigma"), output.sigma, 0, kMaxSigma);
    table.ReadNumber("maximum", output.maximum, 0, Distribution::kMaxValue);
  }
}

}  // namespace shardnat::load
