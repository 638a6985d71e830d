#include "usage/query.h"

#include "absl/strings/escaping.h"
#include "base/status.h"
#include "usage/row_codec.h"

namespace shardnat::usage {
namespace {

// Returns false if `key` is beyond the query's limit.
bool AddRecord(const Query& query, RecordKey key, const Counts& counts, Records& records) {
  if (records.size() == query.limit && key > records.rbegin()->first) return false;
  records[key] += counts;
  if (records.size() > query.limit) records.erase(std::prev(records.end()));
  return true;
}

}  // namespace

Minute GetIntervalStart(const Query& query, Minute minute) {
  return minute - (minute - query.period.start) % query.interval_length;
}

bool IsWithinOneInterval(const Query& query, Period period) {
  return query.period.Contains(period) &&
         GetIntervalStart(query, period.start) == GetIntervalStart(query, period.end - 1);
}

nlohmann::json ToJson(const Query& query) {
  const RecordKey& key = query.first_key;
  return {{"start", query.period.start},
          {"end", query.period.end},
          {"interval_length", query.interval_length},
          {"tenant", query.tenant ? nlohmann::json(*query.tenant) : nlohmann::json()},
          {"merges_vms", query.merges_vms},
          {"first_key", {key.interval_start, key.vm.tenant, key.vm.vm}},
          {"limit", query.limit}};
}

absl::StatusOr<Query> ParseQuery(const nlohmann::json& json) {
  const nlohmann::json& key = json.at("first_key");
  Query query = {.period = {json.at("start"), json.at("end")},
                 .interval_length = json.at("interval_length"),
                 .merges_vms = json.at("merges_vms"),
                 .first_key = {key.at(0), {key.at(1), key.at(2)}},
                 .limit = json.at("limit")};
  if (!json.at("tenant").is_null()) query.tenant = json.at("tenant").get<TenantId>();
  if (query.interval_length == 0 || query.limit == 0) {
    return absl::InvalidArgumentError("interval_length and limit must be positive");
  }
  return query;
}

nlohmann::json ToJson(const Correction& correction) {
  return {ToString(correction.file), correction.period.start, correction.period.end,
          correction.interval_start, correction.is_negative};
}

absl::StatusOr<Correction> ParseCorrection(const nlohmann::json& json) {
  ASSIGN_OR_RETURN(const FileName name, ReadFileName(json.at(0)));
  return Correction{name, {json.at(1), json.at(2)}, json.at(3), json.at(4)};
}

absl::Status AddFileRecords(const Query& query, const FileReader& file, Records& records) {
  const std::vector<Period> periods = file.ListTables();
  const auto is_sum = [](Period period) { return period.end - period.start > 1; };
  const bool uses_sum = std::ranges::any_of(
      periods, [&](Period period) { return is_sum(period) && IsWithinOneInterval(query, period); });
  for (size_t index = 0; index < periods.size(); ++index) {
    if (is_sum(periods[index]) != uses_sum || !query.period.Contains(periods[index])) continue;
    const Minute interval_start = GetIntervalStart(query, periods[index].start);
    const RecordKey first_key =
        std::max(query.first_key, {interval_start, {query.tenant.value_or(TenantId{})}});
    if (first_key.interval_start != interval_start ||
        (records.size() == query.limit && first_key > records.rbegin()->first)) {
      continue;
    }
    RETURN_IF_ERROR(file.ScanTable(index, first_key.vm, [&](VmKey key, const Counts& counts) {
      if (query.tenant && key.tenant != *query.tenant) return false;
      if (query.merges_vms) key.vm = {};
      return AddRecord(query, {interval_start, key}, counts, records);
    }));
  }
  return absl::OkStatus();
}

absl::Status AddCorrection(const Query& query, const Correction& correction, const FileReader& file,
                           Records& records) {
  const RecordKey first_key = std::max(query.first_key, {correction.interval_start});
  if (first_key.interval_start != correction.interval_start) return absl::OkStatus();
  Query file_query = query;
  file_query.period = correction.period;
  file_query.interval_length = UINT32_MAX;
  file_query.first_key = {correction.period.start, first_key.vm};
  Records file_records;
  RETURN_IF_ERROR(AddFileRecords(file_query, file, file_records));
  for (const auto& [key, counts] : file_records) {
    const Counts term = correction.is_negative ? -counts : counts;
    if (!AddRecord(query, {correction.interval_start, key.vm}, term, records)) break;
  }
  return absl::OkStatus();
}

std::string EncodeRecords(const Records& records) {
  proto::Rows rows;
  for (const auto& [key, counts] : records) {
    AppendRow(key.vm, counts, rows);
    rows.add_intervals(key.interval_start);
  }
  return absl::Base64Escape(rows.SerializeAsString());
}

absl::Status AddEncodedRecords(const Query& query, const std::string& text, Records& records) {
  std::string data;
  proto::Rows rows;
  if (!absl::Base64Unescape(text, &data) || !rows.ParseFromString(data) ||
      !HasEqualColumnSizes(rows) || rows.intervals_size() != rows.tenants_size()) {
    return absl::InternalError("the usage records are malformed");
  }
  for (int index = 0; index < rows.tenants_size(); ++index) {
    const auto [key, counts] = GetRow(rows, index);
    if (!AddRecord(query, {rows.intervals(index), key}, counts, records)) break;
  }
  return absl::OkStatus();
}

}  // namespace shardnat::usage
