#pragma once

#include "sim/simulation.h"

namespace shardnat::sim {

// Adds, allocates, releases and drains addresses at random, without waiting for earlier changes.
// Dedicated addresses are so few that they pass from one tenant to another.
class AddressOperator {
 public:
  explicit AddressOperator(Simulation& simulation);

  void MakeChanges();

  // Whether every drain and release has ended.
  bool AreAddressesEmpty() const;
  // Releases and undrains every address, so that all tenants have the whole shared pool.
  void RevertChanges();

 private:
  void MakeChange();
  void AddPrefix(store::SliceKind kind);
  // Prefers the addresses that have a tenant or are drained.
  Ipv4Address DrawAddress();

  Simulation& simulation_;
  Administrator& administrator_;
  Random random_;
  int prefix_count_ = 0;
};

}  // namespace shardnat::sim
