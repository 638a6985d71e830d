#include "cli/commands/commands.h"
#include "load/command/load_command.h"

namespace shardnat::cli {
namespace {

void AddAllCommands(CLI::App& root) {
  root.set_version_flag("--version", "shardnat " SHARDNAT_VERSION);
  AddClusterCommands(root);
  AddStatusCommand(root);
  AddEventsCommand(root);
  AddDashboardCommand(root);
  AddNodeCommands(root);
  AddShardCommands(root);
  AddSliceResetCommand(root);
  AddAddressCommands(root);
  AddTenantCommands(root);
  AddPolicyCommands(root);
  AddSessionCommands(root);
  AddHistoryCommand(root);
  AddWhoisCommand(root);
  AddTraceCommand(root);
  AddVmCommands(root);
  AddApiCommands(root);
  AddKeyCommands(root);
  load::AddLoadCommand(root);
}

}  // namespace
}  // namespace shardnat::cli

int main(int argc, char** argv) {
  return shardnat::cli::RunCommandLine(shardnat::cli::AddAllCommands, argc, argv);
}
