// Changes the membership of shards.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "operations/shard_actions.h"
#include "os/clock.h"
#include "os/polling.h"

namespace shardnat::cli {
namespace {

using operations::OperatorClient;
using operations::ShardAction;

constexpr Duration kMapPropagationTimeout = 2s;
constexpr Duration kMapPollInterval = 10ms;

struct ActionDefinition {
  ShardAction action;
  const char* name;
  const char* description;
  const char* started_state;
  const char* final_state;
};

constexpr std::array<ActionDefinition, 5> kActions = {{
    {ShardAction::kAdd, "add", "Give running shards their share of new flows", "added", "active"},
    {ShardAction::kDrain, "drain", "Send new flows elsewhere, and keep sessions until they end",
     "draining", "drained"},
    {ShardAction::kUndrain, "undrain", "Revert a drain or an evacuation", "undrained", "active"},
    {ShardAction::kEvacuate, "evacuate",
     "Hand all slices to other shards, until the shard restarts", "evacuating", "evacuated"},
    {ShardAction::kRemove, "remove", "Withdraw the prefix of a drained shard", "removed",
     "removed"},
}};

struct ActionOptions {
  std::vector<std::string> shards;
  bool wait = false;
  Duration timeout = os::kNoTimeout;
  bool force = false;
};

absl::Status RunAction(const Context& context, const ActionDefinition& definition,
                       const ActionOptions& options) {
  std::vector<ShardId> shards;
  for (const std::string& name : options.shards) {
    ASSIGN_OR_RETURN(shards.emplace_back(), ParseShardId(name));
  }
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  const Time start_time = os::ReadClock();
  RETURN_IF_ERROR(
      StartShardAction(*client, definition.action, shards, options.force, options.timeout));
  // Flows that start after the command should follow the new map. A shard that lags is no error.
  os::RetryWhileUnavailable(kMapPropagationTimeout, kMapPollInterval, [&] {
    return CheckMapPropagation(client->GetStatus());
  }).IgnoreError();

  for (const ShardId shard : options.wait ? shards : std::vector<ShardId>()) {
    const auto print_progress = [&](const std::string& remaining) {
      fmt::print(stderr, "{}: {}\n", ToString(shard), remaining);
    };
    const Duration timeout =
        options.timeout == os::kNoTimeout
            ? os::kNoTimeout
            : std::max(options.timeout - (os::ReadClock() - start_time), Duration::zero());
    RETURN_IF_ERROR(WaitForShardAction(*client, definition.action, shard, timeout, print_progress));
  }
  const char* state = options.wait ? definition.final_state : definition.started_state;
  context.PrintResult({{"shards", options.shards}, {"state", state}},
                      fmt::format("{}: {}", fmt::join(options.shards, ", "), state));
  return absl::OkStatus();
}

void AddActionCommand(CLI::App& group, const ActionDefinition& definition) {
  const auto options = std::make_shared<ActionOptions>();
  CLI::App& command = AddCommand(group, definition.name, definition.description,
                                 [definition, options](const Context& context) {
                                   return RunAction(context, definition, *options);
                                 });
  CLI::Option* shards = command.add_option("SHARD", options->shards, "Such as shard-0")->required();
  if (definition.action != ShardAction::kAdd) shards->expected(1)->allow_extra_args(false);
  CLI::Option* wait =
      command.add_flag("--wait", options->wait, "Show progress until it is complete");
  AddParsedOption(command, "--timeout", options->timeout, ParseDuration,
                  definition.action == ShardAction::kAdd
                      ? "Fail after waiting this long; repeat the command to continue"
                      : "Fail after waiting this long; the change continues")
      ->type_name("DURATION")
      ->needs(wait);
  if (definition.action == ShardAction::kRemove) {
    command.add_flag("--force", options->force, "Remove it although that loses sessions or usage");
  }
}

}  // namespace

CLI::App& GetShardGroup(CLI::App& root) {
  return GetCommandGroup(root, "shard", "Run, add, drain, evacuate or remove a shard");
}

void AddShardCommands(CLI::App& root) {
  for (const ActionDefinition& definition : kActions)
    AddActionCommand(GetShardGroup(root), definition);
}

}  // namespace shardnat::cli
