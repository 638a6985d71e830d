#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "fabric/router.h"
#include "sim/worker.h"

namespace shardnat::sim {

// Chooses the router for each packet from the internet, as BGP with BFD and ECMP does.
class BorderRouter {
 public:
  // The references must outlive the object.
  BorderRouter(const World& world, Network& network) : world_(world), network_(network) {}

  // Call each of these while `router` has its core.
  void HandleStart(const Worker& router) { sessions_[router.node()] = {&router}; }
  void HandlePause(const Worker& router);
  void HandleStop(const Worker& router);

  // Returns nullopt if no router announces the destination, or if the packet is lost.
  std::optional<Node> SelectRouter(Bytes packet);

 private:
  struct Session {
    const Worker* router = nullptr;
    std::vector<fabric::RoutedPrefix> prefixes;
    // Of these only `is_healthy` is used, which reaches the border router later than a new prefix.
    std::vector<fabric::RoutedPrefix> exported_prefixes;
    Time export_time = Time::min();
    Time pause_time;
    Time stop_time;
    Time probe_time;  // Of the last BFD packets.
    std::array<int, 2> bfd_miss_counts{};
    Time bfd_up_time = Time::min();
  };

  void RunProbes(Session& session) const;
  void UpdateSession(Session& session) const;

  const World& world_;
  Network& network_;
  std::map<Node, Session> sessions_;
};

}  // namespace shardnat::sim
