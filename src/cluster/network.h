#pragma once

// The namespaces of a local cluster and the underlay between them, an UnderlaySwitch.

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// The host agents' RUNTIME_DIRECTORY: a tmpfs that exists as long as the namespaces.
std::filesystem::path GetRuntimeDirectory(const Manifest& manifest);

// The nodes' `bpf_directory`, which exists equally long.
std::filesystem::path GetBpfDirectory(const Manifest& manifest);

absl::Status CreateNetwork(const Manifest& manifest);

// Adds the last machine of `manifest` to the network of the others.
absl::Status ConnectLastMachine(const Manifest& manifest);

// Gives an address to the device of `internet`, which must exist. dnsmasq closes connections that
// arrive on a device without one.
absl::Status ConfigureInternetDevice(const Manifest& manifest);

// Kills the machine's processes, and removes the programs, tables and routes that outlive them.
absl::Status ResetMachine(const Manifest& manifest, const Machine& machine);

// Kills the processes in the namespaces, except for the caller, and removes the namespaces. Also
// works on a network that exists only in part.
absl::Status DestroyNetwork(const Manifest& manifest);

}  // namespace shardnat::cluster
