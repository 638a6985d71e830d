#pragma once

#include <vector>

#include "fabric/copy_reader.h"

namespace shardnat::fabric {

// A server with SYN cookies accepts a closed connection again from a copy of its handshake's ACK,
// or of its first data, which a shard cuts to such an ACK. Removes those whose connection has a
// later copy that makes them unnecessary: a RST, or one that acknowledges more, and so proves that
// the server has completed the handshake. `copies` are in the order of their send times.
void RemoveObsoleteHandshakeCopies(std::vector<Copy>& copies);

}  // namespace shardnat::fabric
