#pragma once

#include "fastpath/tables.h"
#include "nat/packet_tracker.h"

namespace shardnat::slice {

// Shows the owner's table a packet of `session` that the fast path has translated. Returns whether
// the table needs no further event until the next FIN or RST.
bool TrackSegmentEvent(Time now, const fastpath::SegmentEvent& event, nat::Session& session,
                       nat::PacketTracker& tracker);

}  // namespace shardnat::slice
