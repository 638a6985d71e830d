// Answers the two steps of a usage query. See operations/usage.h.

#include "admin/handlers/disk_readers.h"
#include "admin/handlers/handlers.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

absl::StatusOr<json> SumFiles(usage::UsageService& service, const json& body) {
  ASSIGN_OR_RETURN(const usage::Query query, usage::ParseQuery(body));
  std::vector<usage::FileId> ids;
  for (const json& text : body.at("files")) {
    const auto name = usage::ParseFileName(text.get<std::string>());
    if (!name) return MakeInvalidArgument("{:.100} is not the name of a usage file", text.dump());
    ids.push_back(name->id);
  }
  ASSIGN_OR_RETURN(const usage::Records records, service.RunQuery(query, ids));
  return json{{"records", usage::EncodeRecords(records)}};
}

}  // namespace

void AddUsageHandlers(Server& server, server::ShardServer& node, const DiskReaders& readers) {
  server.AddCallHandler("/v1/usage/files", [&node](const json& body) -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(usage::UsageService* const service, node.GetUsageService());
    ASSIGN_OR_RETURN(const usage::Inventory inventory,
                     service->GetInventory({body.at("start"), body.at("end")}));
    return ToJson(inventory);
  });
  server.AddCallHandler(
      "/v1/usage/sum", readers.LimitHandler([&node](const json& body) -> absl::StatusOr<json> {
        ASSIGN_OR_RETURN(usage::UsageService* const service, node.GetUsageService());
        return SumFiles(*service, body);
      }));
}

}  // namespace shardnat::admin
