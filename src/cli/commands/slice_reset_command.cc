// Recovers a slice that has lost both replicas.

#include "base/status.h"
#include "cli/commands/commands.h"
#include "operations/slice_reset.h"

namespace shardnat::cli {

namespace {

using operations::OperatorClient;

struct Options {
  Ipv4Prefix prefix;
  bool selects_all_slices = false;
  bool is_confirmed = false;
};

CLI::Option* AddPrefixOption(CLI::App& command, Options& options) {
  return AddParsedOption(command, "PREFIX", options.prefix, ParseIpv4Prefix, "The slice's prefix");
}

void AddReopenCommand(CLI::App& group) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = AddCommand(
      group, "reopen", "Let a reset slice use its ports before its lost flows have timed out",
      [options](const Context& context) {
        const auto prefix =
            options->selects_all_slices ? std::nullopt : std::optional(options->prefix);
        if (!options->is_confirmed) {
          return MakeFailedPrecondition(
              "a lost flow that is still live would share its port on {} with a new flow, which "
              "could get its replies; pass --lost-flows-ended if none is",
              prefix ? ToString(*prefix) : "a reset slice");
        }
        ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
        RETURN_IF_ERROR(ReopenSlices(*client, prefix));
        const std::string name = prefix ? ToString(*prefix) : "Every slice";
        context.PrintResult(
            {{"prefix", prefix ? nlohmann::json(name) : nlohmann::json()}},
            fmt::format("{} is open to new flows once its port quarantine has ended, and its "
                        "former replicas' leases have been returned or have expired.",
                        name));
        return absl::OkStatus();
      });
  CLI::App& selection = *command.add_option_group("Slices")->require_option(1);
  AddPrefixOption(selection, *options);
  selection.add_flag("--all", options->selects_all_slices, "Every slice that has been reset");
  command.add_flag("--lost-flows-ended", options->is_confirmed,
                   "Confirm that no lost flow is live");
}

}  // namespace

void AddSliceResetCommand(CLI::App& root) {
  const auto options = std::make_shared<Options>();
  CLI::App& group = GetCommandGroup(root, "slice", "Recover a slice");
  CLI::App& command = AddCommand(
      group, "reset", "Restart a slice without its sessions, after both replicas were lost",
      [options](const Context& context) {
        const std::string prefix = ToString(options->prefix);
        if (!options->is_confirmed) {
          return MakeFailedPrecondition(
              "a reset loses every session of {}; make sure that its owner and buddy are stopped, "
              "not just unreachable, and pass --both-replicas-lost",
              prefix);
        }
        ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
        ASSIGN_OR_RETURN(const ShardId owner, ResetSlice(*client, options->prefix));
        context.PrintResult({{"prefix", prefix}, {"owner", ToString(owner)}},
                            fmt::format("{} restarts on {}. It admits no flow until "
                                        "its lost flows have timed out.",
                                        prefix, ToString(owner)));
        return absl::OkStatus();
      });
  AddPrefixOption(command, *options)->required();
  command.add_flag("--both-replicas-lost", options->is_confirmed, "Confirm that both are stopped");
  AddReopenCommand(group);
}

}  // namespace shardnat::cli
