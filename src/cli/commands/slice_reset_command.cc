// Recovers a slice that has lost both replicas.

#include "base/status.h"
#include "cli/commands/commands.h"
#include "operations/slice_reset.h"

namespace shardnat::cli {

using operations::OperatorClient;

void AddSliceResetCommand(CLI::App& root) {
  struct Options {
    Ipv4Prefix prefix;
    bool is_confirmed = false;
  };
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
        context.PrintResult(
            {{"prefix", prefix}, {"owner", ToString(owner)}},
            fmt::format("{} restarts on {} and admits flows after the port quarantine.", prefix,
                        ToString(owner)));
        return absl::OkStatus();
      });
  AddParsedOption(command, "PREFIX", options->prefix, ParseIpv4Prefix, "The slice's prefix")
      ->required();
  command.add_flag("--both-replicas-lost", options->is_confirmed, "Confirm that both are stopped");
}

}  // namespace shardnat::cli
