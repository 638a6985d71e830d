#pragma once

#include <map>

#include "absl/status/status.h"
#include "bpf/interface_state.h"
#include "io/link_lookup.h"

namespace shardnat::bpf {

// Keeps a program's map `ingress_roles` in line with its interfaces.
class IngressTable {
 public:
  explicit IngressTable(int map_descriptor) : map_descriptor_(map_descriptor) {}

  // `uplink` is null unless the node has a second interface.
  absl::Status Update(const io::LinkStack& underlay, const io::LinkStack* uplink);

 private:
  const int map_descriptor_;
  std::map<Ingress, IngressRole> roles_;
};

}  // namespace shardnat::bpf
