#pragma once

#include <vector>

#include "fabric/copy_reader.h"

namespace shardnat::fabric {

// A server with SYN cookies accepts a closed connection again from a copy of its first data, and
// reads the request twice. Erases the earliest data of each connection that the VM's later segments
// in `copies` show to have ended: by a RST, by the tuple's next SYN, or by a FIN together with the
// acknowledgment of a later reply. `copies` are in the order of their send times.
void EraseCopiesThatReopenConnections(std::vector<Copy>& copies);

}  // namespace shardnat::fabric
