// Lists live sessions, and traces one flow.

#include <fmt/format.h>

#include "admin/json.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/format.h"
#include "operations/sessions.h"

namespace shardnat::cli {
namespace {

using nlohmann::json;
using operations::OperatorClient;

// The widths are fixed, because rows are printed as they arrive.
constexpr std::string_view kRowFormat = "{:<8} {:<8} {:<21} {:<21} {:<21} {:<11} {:>7} {:>7} {}\n";

void PrintSessionRow(const json& session) {
  fmt::print(kRowFormat, FormatField(session, "tenant"), FormatField(session, "protocol"),
             FormatField(session, "inside"), FormatField(session, "remote"),
             FormatField(session, "public"), FormatField(session, "state"),
             FormatField(session, "age_s") + "s", FormatField(session, "idle_s") + "s",
             FormatField(session, "owner"));
}

absl::Status RunList(const Context& context, const slice::SessionFilter& filter) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  std::vector<std::string> errors;
  if (context.is_json) {
    fmt::print("{{\"sessions\": [");
    const char* separator = "";
    errors = ListSessions(*client, filter, [&](const json& session) {
      fmt::print("{}\n  {}", std::exchange(separator, ","), admin::FormatJson(session));
    });
    fmt::print("\n], \"errors\": {}}}\n", admin::FormatJson(errors));
  } else {
    fmt::print(kRowFormat, "TENANT", "PROTOCOL", "INSIDE", "REMOTE", "PUBLIC", "STATE", "AGE",
               "IDLE", "OWNER");
    errors = ListSessions(*client, filter, PrintSessionRow);
  }
  if (errors.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "the list is incomplete: {}",
                   fmt::join(errors, "; "));
}

std::string FormatTrace(const packet::FlowKey& flow, const json& trace) {
  std::string text = fmt::format("Flow:     {}\nBucket:   {} in map version {}, home {}",
                                 ToString(flow), FormatField(trace, "bucket"),
                                 FormatField(trace, "map_version"), FormatField(trace, "home"));
  const auto holders = trace.at("previous_holders").get<std::vector<std::string>>();
  if (!holders.empty()) text += fmt::format(", previous holders {}", fmt::join(holders, " "));
  text += fmt::format("\nSlice:    {}, owner {}, buddy {}\n", FormatField(trace, "slice"),
                      FormatField(trace, "owner"), FormatField(trace, "buddy"));
  if (const json& session = trace.at("session"); !session.is_null()) {
    return text + fmt::format("Mapping:  {}, {}, age {}s, idle {}s of {}s",
                              FormatField(session, "public"), FormatField(session, "state"),
                              FormatField(session, "age_s"), FormatField(session, "idle_s"),
                              session.at("idle_timeout_s").get<double>());
  }
  text += "Result:   " + FormatField(trace, "result");
  if (!trace.at("reason").is_null()) text += fmt::format(" ({})", FormatField(trace, "reason"));
  return text + ": " + FormatField(trace, "explanation");
}

absl::Status RunTrace(const Context& context, packet::FlowKey flow) {
  if (flow.protocol == packet::Protocol::kIcmp) flow.remote.port = 0;
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(const json trace, TraceFlow(*client, flow));
  context.PrintResult(trace, FormatTrace(flow, trace));
  return absl::OkStatus();
}

absl::StatusOr<Endpoint> ParseEndpointWithOptionalPort(std::string_view text) {
  if (text.find(':') != std::string_view::npos) return ParseEndpoint(text);
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseIpv4Address(text));
  return Endpoint{address};
}

}  // namespace

CLI::App& GetSessionGroup(CLI::App& root) {
  return GetCommandGroup(root, "session", "List live sessions, or attribute a public endpoint");
}

void AddSessionListCommand(CLI::App& root) {
  const auto filter = std::make_shared<slice::SessionFilter>();
  CLI::App& command =
      AddCommand(GetSessionGroup(root), "list", "List live sessions",
                 [filter](const Context& context) { return RunList(context, *filter); });
  AddParsedOption(command, "--tenant", filter->tenant, ParseId<TenantId>, "Only this tenant's")
      ->type_name("TENANT");
  AddParsedOption(command, "--vm", filter->inside_address, ParseIpv4Address,
                  "Only from this inside address")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--remote", filter->remote_address, ParseIpv4Address,
                  "Only to this remote address")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--public", filter->public_endpoint, ParseEndpoint,
                  "Only the one with this public endpoint")
      ->type_name("ADDRESS:PORT");
}

void AddTraceCommand(CLI::App& root) {
  const auto flow = std::make_shared<packet::FlowKey>();
  CLI::App& command =
      AddCommand(root, "trace", "Show a flow's slice and mapping, or why it would be refused",
                 [flow](const Context& context) { return RunTrace(context, *flow); });
  AddParsedOption(command, "--tenant", flow->tenant, ParseId<TenantId>, "The tenant's number")
      ->type_name("TENANT")
      ->required();
  AddParsedOption(command, "PROTOCOL", flow->protocol, packet::ParseProtocol, "tcp, udp or icmp")
      ->required();
  AddParsedOption(command, "INSIDE", flow->inside, ParseEndpointWithOptionalPort,
                  "The VM's ADDRESS[:PORT]; for icmp the port is the echo identifier")
      ->required();
  AddParsedOption(command, "REMOTE", flow->remote, ParseEndpointWithOptionalPort,
                  "The server's ADDRESS[:PORT]")
      ->required();
}

}  // namespace shardnat::cli
