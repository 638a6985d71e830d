#pragma once

#include "cli/command.h"

namespace shardnat::cli {

CLI::App& GetShardGroup(CLI::App& root);
CLI::App& GetSessionGroup(CLI::App& root);

// Each function adds the commands of one topic, and is defined in the file of that topic.
void AddClusterCommands(CLI::App& root);
void AddStatusCommand(CLI::App& root);
void AddEventsCommand(CLI::App& root);
void AddDashboardCommand(CLI::App& root);
void AddNodeCommands(CLI::App& root);
void AddShardCommands(CLI::App& root);
void AddSliceResetCommand(CLI::App& root);
void AddAddressCommands(CLI::App& root);
void AddTenantCommands(CLI::App& root);
void AddUsageCommand(CLI::App& group);
void AddPolicyCommands(CLI::App& root);
void AddSessionCommands(CLI::App& root);
void AddHistoryCommand(CLI::App& root);
void AddWhoisCommand(CLI::App& root);
void AddTraceCommand(CLI::App& root);
void AddVmCommands(CLI::App& root);
void AddApiCommands(CLI::App& root);
void AddKeyCommands(CLI::App& root);
void AddFaultCommands(CLI::App& group);

}  // namespace shardnat::cli
