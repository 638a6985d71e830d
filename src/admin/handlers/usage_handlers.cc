// Answers the steps of a usage query. See operations/usage.h.

#include "admin/handlers/disk_readers.h"
#include "admin/handlers/handlers.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

absl::StatusOr<json> SumFiles(usage::UsageService& service, const json& body) {
  ASSIGN_OR_RETURN(const usage::Query query, usage::ParseQuery(body));
  std::vector<usage::FileName> names;
  for (const json& text : body.at("files")) {
    ASSIGN_OR_RETURN(names.emplace_back(), usage::ReadFileName(text));
  }
  std::vector<usage::Correction> corrections;
  for (const json& entry : body.value("corrections", json::array())) {
    ASSIGN_OR_RETURN(corrections.emplace_back(), usage::ParseCorrection(entry));
  }
  ASSIGN_OR_RETURN(const usage::Records records,
                   service.RunQuery(query, names, corrections, body.value("sealed_end", 0U)));
  return json{{"records", usage::EncodeRecords(records)}};
}

absl::StatusOr<json> PinFiles(usage::UsageService& service, const json& body) {
  for (const json& file : body.at("files")) {
    ASSIGN_OR_RETURN(const usage::FileName name, usage::ReadFileName(file.at("name")));
    RETURN_IF_ERROR(service.PinFile(name, file.at("needs_copy")));
  }
  return json::object();
}

absl::StatusOr<json> StoreLedger(usage::UsageService& service, const json& body) {
  RETURN_IF_ERROR(service.StoreLedger(body.at("ledger")));
  return json::object();
}

}  // namespace

void AddUsageHandlers(Server& server, server::ShardServer& node, const DiskReaders& readers) {
  server.AddCallHandler("/v1/usage/files", [&node](const json& body) -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(usage::UsageService* const service, node.GetUsageService());
    ASSIGN_OR_RETURN(const usage::Inventory inventory,
                     service->GetInventory({body.at("start"), body.at("end")}));
    return ToJson(inventory);
  });
  server.AddCallHandler("/v1/usage/ledger", [&node](const json&) -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(const usage::UsageService* const service, node.GetUsageService());
    return json{{"ledger", service->GetLedger()}};
  });
  const auto add_disk_handler = [&](const std::string& path, auto* handle) {
    server.AddCallHandler(
        path, readers.LimitHandler([&node, handle](const json& body) -> absl::StatusOr<json> {
          ASSIGN_OR_RETURN(usage::UsageService* const service, node.GetUsageService());
          return handle(*service, body);
        }));
  };
  add_disk_handler("/v1/usage/sum", SumFiles);
  add_disk_handler("/v1/usage/pin", PinFiles);
  add_disk_handler("/v1/usage/store_ledger", StoreLedger);
}

}  // namespace shardnat::admin
