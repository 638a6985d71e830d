#include "flowlog/history_codec.h"

#include "absl/strings/escaping.h"
#include "base/status.h"
#include "flowlog/record_codec.h"

namespace shardnat::flowlog {
namespace {

constexpr std::array kAddressFields = {std::pair("inside_address", &HistoryFilter::inside_address),
                                       std::pair("remote_address", &HistoryFilter::remote_address),
                                       std::pair("public_address", &HistoryFilter::public_address)};

using EndpointNumbers = std::pair<uint32_t, uint16_t>;

EndpointNumbers ToNumbers(Endpoint endpoint) { return {endpoint.address.value, endpoint.port}; }
Endpoint ToEndpoint(EndpointNumbers numbers) { return {{numbers.first}, numbers.second}; }

}  // namespace

nlohmann::json ToJson(const HistoryRequest& request) {
  const HistoryFilter& filter = request.filter;
  nlohmann::json json = {{"latest_start_time", ToUnixMilliseconds(filter.latest_start_time)},
                         {"end_time", ToUnixMilliseconds(request.cursor.end_time)},
                         {"last_match_time", ToUnixMilliseconds(request.cursor.last_match_time)},
                         {"public_endpoint", ToNumbers(request.cursor.public_endpoint)},
                         {"limit", request.limit},
                         {"has_margin", request.has_margin}};
  if (filter.tenant) json["tenant"] = *filter.tenant;
  for (const auto& [name, field] : kAddressFields) {
    if (const std::optional<Ipv4Address>& address = filter.*field) json[name] = address->value;
  }
  return json;
}

HistoryRequest ParseHistoryRequest(const nlohmann::json& json) {
  HistoryRequest request = {
      {.latest_start_time = FromUnixMilliseconds(json.at("latest_start_time"))},
      {FromUnixMilliseconds(json.at("end_time")), ToEndpoint(json.at("public_endpoint")),
       FromUnixMilliseconds(json.at("last_match_time"))},
      json.at("limit"),
      json.at("has_margin")};
  if (json.contains("tenant")) request.filter.tenant = json["tenant"].get<TenantId>();
  for (const auto& [name, field] : kAddressFields) {
    if (json.contains(name)) request.filter.*field = Ipv4Address{json[name].get<uint32_t>()};
  }
  return request;
}

nlohmann::json ToJson(const HistoryScan& scan) {
  std::string records;
  for (const BindingRecord& deletion : scan.deletions) {
    std::array<uint8_t, kRecordSizeWithDestination> bytes{};
    EncodeBinding(deletion.time, deletion.start_time, deletion, bytes);
    records += AsStringView(bytes);
  }
  std::map<std::string, int64_t> removal_times;
  for (const auto& [shard, time] : scan.removal_times)
    removal_times[shard] = ToUnixMilliseconds(time);
  return {{"deletions", absl::Base64Escape(records)},
          {"removal_times", removal_times},
          {"complete_end", ToUnixMilliseconds(scan.complete_end)},
          {"complete_end_endpoint", ToNumbers(scan.complete_end_endpoint)},
          {"retention_start", ToUnixMilliseconds(scan.retention_start)},
          {"loss_time", ToUnixMilliseconds(scan.loss_time)},
          {"needs_margin", scan.needs_margin},
          {"last_match_time", ToUnixMilliseconds(scan.last_match_time)},
          {"undecided_count", scan.undecided_count}};
}

absl::StatusOr<HistoryScan> ParseHistoryScan(const nlohmann::json& json) try {
  // A shard of release 0.7.0 omits the fields that have a default here.
  HistoryScan scan = {{},
                      FromUnixMilliseconds(json.at("complete_end")),
                      ToEndpoint(json.value("complete_end_endpoint", EndpointNumbers())),
                      FromUnixMilliseconds(json.at("last_match_time")),
                      json.at("undecided_count"),
                      json.value("needs_margin", true),
                      FromUnixMilliseconds(json.value("retention_start", int64_t{0})),
                      FromUnixMilliseconds(json.value("loss_time", int64_t{0}))};
  for (const auto& [shard, time] : json.value("removal_times", std::map<std::string, int64_t>())) {
    scan.removal_times[shard] = FromUnixMilliseconds(time);
  }
  std::string records;
  if (!absl::Base64Unescape(json.at("deletions").get_ref<const std::string&>(), &records)) {
    return absl::InternalError("the deletions are not base64");
  }
  for (Bytes bytes = AsBytes(records); !bytes.empty();
       bytes = bytes.subspan(kRecordSizeWithDestination)) {
    const std::optional<Record> record =
        bytes.size() < kRecordSizeWithDestination || IsCoverage(bytes)
            ? std::nullopt
            : DecodeRecord(bytes.first(kRecordSizeWithDestination));
    if (!record) return absl::InternalError("a deletion is malformed");
    scan.deletions.push_back(std::get<BindingRecord>(*record));
  }
  return scan;
} catch (const nlohmann::json::exception& error) {
  return absl::InternalError(error.what());
}

}  // namespace shardnat::flowlog
