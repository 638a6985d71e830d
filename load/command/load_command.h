#pragma once

#include "cli/command.h"

namespace shardnat::load {

// Adds `shardnat load`.
void AddLoadCommand(CLI::App& root);

}  // namespace shardnat::load
