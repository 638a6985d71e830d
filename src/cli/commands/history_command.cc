// Lists ended sessions.

#include <fmt/format.h>

#include "admin/json.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/format.h"
#include "operations/session_history.h"

namespace shardnat::cli {
namespace {

constexpr size_t kHistoryPageSize = 10'000;
// The widths are fixed, because rows are printed as they arrive.
constexpr std::string_view kHistoryRowFormat =
    "{:<24} {:<24} {:<12} {:<8} {:<8} {:<21} {:<21} {}\n";

struct HistoryOptions {
  flowlog::HistoryFilter filter;
  flowlog::WallTime from;
};

absl::Status ListHistory(operations::OperatorClient& client, const HistoryOptions& options,
                         const std::function<void(const nlohmann::json&)>& visit) {
  // The logs work without etcd.
  const store::ClusterStatePointer state = client.ReadState(/*timeout=*/2s).value_or(nullptr);
  absl::Status completeness;
  for (std::optional cursor = flowlog::HistoryCursor{options.from}; cursor;) {
    ASSIGN_OR_RETURN(const operations::SessionHistoryPage page,
                     FetchHistoryPage(client, state.get(), options.filter, *cursor,
                                      options.from != flowlog::WallTime(), kHistoryPageSize));
    for (const flowlog::BindingRecord& session : page.sessions)
      visit(operations::DescribeEndedSession(session));
    completeness.Update(page.completeness);
    cursor = page.next_cursor;
  }
  return completeness;
}

absl::Status RunHistory(const Context& context, const HistoryOptions& options) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  RETURN_IF_ERROR(client->CheckAllShardsAreKnown());
  if (context.is_json) {
    fmt::print("{{\"sessions\": [");
    const char* separator = "";
    absl::Status status = ListHistory(*client, options, [&](const nlohmann::json& session) {
      fmt::print("{}\n  {}", std::exchange(separator, ","), admin::FormatJson(session));
    });
    fmt::print("\n]}}\n");
    return status;
  }
  fmt::print(kHistoryRowFormat, "START", "END", "END REASON", "TENANT", "PROTOCOL", "INSIDE",
             "REMOTE", "PUBLIC");
  return ListHistory(*client, options, [](const nlohmann::json& session) {
    const auto format = [&](const char* key) { return FormatField(session, key); };
    fmt::print(kHistoryRowFormat, format("start_time"), format("end_time"), format("end_reason"),
               format("tenant"), format("protocol"), format("inside"), format("remote"),
               format("public"));
  });
}

}  // namespace

void AddHistoryCommand(CLI::App& root) {
  const auto options = std::make_shared<HistoryOptions>();
  flowlog::HistoryFilter& filter = options->filter;
  CLI::App& command = AddCommand(
      GetSessionGroup(root), "history", "List ended sessions, with when and why they ended",
      [options](const Context& context) { return RunHistory(context, *options); });
  AddParsedOption(command, "--tenant", filter.tenant, ParseId<TenantId>, "Only this tenant's")
      ->type_name("TENANT");
  AddParsedOption(command, "--vm", filter.inside_address, ParseIpv4Address,
                  "Only from this inside address")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--remote", filter.remote_address, ParseIpv4Address,
                  "Only to this remote address; needs flow_log.log_destinations")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--public", filter.public_address, ParseIpv4Address,
                  "Only on this public address")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--from", options->from, operations::ParseFirstMoment,
                  "Only those that ended at or after this time")
      ->type_name("TIME");
  AddParsedOption(command, "--to", filter.latest_start_time, operations::ParseLastMoment,
                  "Only those that started by this time")
      ->type_name("TIME");
  command.parse_complete_callback([options] {
    const flowlog::HistoryFilter& parsed = options->filter;
    if (!parsed.tenant && !parsed.remote_address && !parsed.public_address) {
      throw CLI::ValidationError("give --tenant, --remote or --public");
    }
    if (options->from > parsed.latest_start_time)
      throw CLI::ValidationError("--from is later than --to");
  });
}

}  // namespace shardnat::cli
