#pragma once

// BPF programs include this.

#include <cstdint>

namespace shardnat::tunnel {

// Ordered from worst to best.
enum class PathHealth : uint8_t {
  kDown,
  kDegraded,  // Slow or lossy, or held down after that. It is used only if no path is healthy.
  kHealthy,
};

}  // namespace shardnat::tunnel
