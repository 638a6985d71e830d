#pragma once

#include "packet/sequence_numbers.h"

namespace shardnat::packet {

// Whether a listener may create a connection from the segment at `sequence`, if the connection's
// data starts at `first_sequence`. Linux takes a difference of up to 3 for another MSS index.
constexpr bool MayHaveValidSynCookie(uint32_t sequence, uint32_t first_sequence) {
  return IsInRange(sequence, first_sequence, first_sequence + 3);
}

}  // namespace shardnat::packet
