#pragma once

#include "cli/command.h"

namespace shardnat::cli {

// Each function adds the commands of one topic, and is defined in the file of that topic.

}  // namespace shardnat::cli
