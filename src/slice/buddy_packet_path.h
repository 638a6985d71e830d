#pragma once

#include "slice/replicated_table.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// For a buddy with a lease. Translates the packets of established sessions that the fast path
// leaves to a worker, and takes the lookup steps that need no barrier. Returns false, and leaves
// `packet` unchanged, if it needs an owner. A reassembled packet that needs one goes back to the
// worker.
bool TryTranslateAsBuddy(Time now, SliceContext& context, ReplicatedTable& table,
                         TransitPacket& packet);

}  // namespace shardnat::slice
