// Attributes a public endpoint to a tenant, now or in the past.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/format.h"
#include "cli/table.h"
#include "flowlog/wall_time.h"
#include "operations/address_actions.h"
#include "operations/address_list.h"
#include "operations/whois.h"

namespace shardnat::cli {
namespace {

using nlohmann::json;

struct WhoisOptions {
  operations::WhoisSubject subject;
  std::optional<std::string> time;
};

// Returns `text` unchanged, because its precision is part of the query.
absl::StatusOr<std::string> ValidateTime(std::string_view text) {
  RETURN_IF_ERROR(flowlog::ParseWallTime(text).status());
  return std::string(text);
}

std::string FormatAnswer(const json& answer) {
  const auto get_text = [&](const char* key) { return FormatField(answer, key, ""); };
  if (answer.at("tenant").is_null()) return get_text("public") + ": " + get_text("result");
  if (answer.at("vm").is_null()) {
    Table table({"PUBLIC", "TENANT", "RESULT", "ALLOCATED", "RELEASED"});
    table.AddRow({get_text("public"), get_text("tenant"), get_text("result"),
                  get_text("start_time"), get_text("end_time")});
    return table.Format();
  }
  Table table({"PUBLIC", "TENANT", "VM", "PROTOCOL", "INSIDE", "REMOTE", "START", "END"});
  table.AddRow({get_text("public"), get_text("tenant"), get_text("vm"), get_text("protocol"),
                get_text("inside_address") + ":" + get_text("inside_port"), get_text("remote"),
                get_text("start_time"), get_text("end_time")});
  return table.Format();
}

absl::Status RunWhois(const Context& context, const WhoisOptions& options) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  json answer;
  if (const auto* address = std::get_if<Ipv4Address>(&options.subject)) {
    ASSIGN_OR_RETURN(const store::ClusterStatePointer state, ReadAddressState(*client));
    ASSIGN_OR_RETURN(answer, operations::FindAddressHolder(*state, *address, options.time));
  } else {
    ASSIGN_OR_RETURN(answer,
                     FindBinding(*client, std::get<Endpoint>(options.subject), options.time));
  }
  context.PrintResult(answer, FormatAnswer(answer));
  const auto reasons = answer.at("reasons").get<std::vector<std::string>>();
  if (reasons.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "{}", fmt::join(reasons, "; "));
}

}  // namespace

void AddWhoisCommand(CLI::App& root) {
  const auto options = std::make_shared<WhoisOptions>();
  CLI::App& command = AddCommand(
      GetSessionGroup(root), "whois", "Show which tenant and VM use or used a public endpoint",
      [options](const Context& context) { return RunWhois(context, *options); });
  AddParsedOption(command, "PUBLIC", options->subject, operations::ParseWhoisSubject,
                  "The public ADDRESS:PORT, or a dedicated ADDRESS")
      ->required();
  AddParsedOption(command, "--at", options->time, ValidateTime,
                  "Search the flow logs for this time: RFC 3339, such as 2025-01-31T12:00:00Z, or "
                  "Unix seconds")
      ->type_name("TIME");
}

}  // namespace shardnat::cli
