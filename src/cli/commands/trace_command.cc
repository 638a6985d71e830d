// Shows what happens to the packets of one flow.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/format.h"
#include "operations/flow_trace.h"

namespace shardnat::cli {
namespace {

using nlohmann::json;
using operations::OperatorClient;

std::string FormatTrace(const packet::FlowKey& flow, const json& trace) {
  std::string text = fmt::format("Flow:     {}\nBucket:   {} in map version {}, home {}",
                                 ToString(flow), FormatField(trace, "bucket"),
                                 FormatField(trace, "map_version"), FormatField(trace, "home"));
  const auto holders = trace.at("previous_holders").get<std::vector<std::string>>();
  if (!holders.empty()) text += fmt::format(", previous holders {}", fmt::join(holders, " "));
  text += fmt::format("\nSlice:    {}, owner {}, buddy {}\n", FormatField(trace, "slice"),
                      FormatField(trace, "owner"), FormatField(trace, "buddy"));
  if (const json& session = trace.at("session"); !session.is_null()) {
    text +=
        fmt::format("Mapping:  {}, {}, age {}s, idle {}s of {}s", FormatField(session, "public"),
                    FormatField(session, "state"), FormatField(session, "age_s"),
                    FormatField(session, "idle_s"), session.at("idle_timeout_s").get<double>());
    if (trace.at("result") == "mapped" && trace.at("rule").is_null()) return text;
    text += '\n';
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
