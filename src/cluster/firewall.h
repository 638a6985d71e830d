#pragma once

// Network faults as nftables tables. A machine without a fault has no hook, and pays nothing.

#include <cstdint>
#include <span>
#include <string>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 65'535;

  bool operator==(const PortRange&) const = default;
};

// The packets from one machine to another, optionally only those of some TCP or UDP ports.
struct Link {
  std::string source;
  std::string destination;
  PortRange source_ports;
  PortRange destination_ports;
};

// Drops the packets of `links` on the bridge, so that a sender sees no error.
absl::Status InstallCut(const Manifest& manifest, CutId cut, std::span<const Link> links);
// `cut` must be in manifest.cuts.
absl::Status RemoveCut(const Manifest& manifest, CutId cut);

// Drops every packet to and from `machine`.
absl::Status IsolateMachine(const Manifest& manifest, const Machine& machine);
absl::Status EndIsolation(const Manifest& manifest, const Machine& machine);

}  // namespace shardnat::cluster
