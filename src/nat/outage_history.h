#pragma once

#include "base/outage_history.h"

namespace shardnat::nat {

using shardnat::OutageHistory;

}  // namespace shardnat::nat
