#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/time.h"
#include "wire/peer.h"

namespace shardnat::shard {

// Remembers the arrival times of the packets that routers may have replayed to another shard: those
// that were not yet acknowledged when a link failed or the worker stalled.
class ReplayWindows {
 public:
  // `link_timeout` is the silence after which a link is down. It also bounds an ack's delay.
  explicit ReplayWindows(Duration link_timeout) : link_timeout_(link_timeout) {}

  void RecordLinkState(Time now, wire::RouterWorkerId router, bool is_up) {
    if (is_up) {
      live_routers_.insert(router);
    } else if (live_routers_.erase(router) > 0) {
      AddWindow({now - 2 * link_timeout_, now, router});
    }
  }
  void RecordActivity(Time now) {
    const Time previous = std::exchange(last_activity_time_, now);
    if (previous > now - link_timeout_) return;
    // What the worker reads next has waited in its sockets during the stall.
    AddWindow({previous - link_timeout_, now + link_timeout_, kAllRouters});
  }

  bool Contains(Time arrival, wire::RouterWorkerId ingress) const {
    return std::ranges::any_of(windows_, [&](const Window& window) {
      return arrival >= window.start && arrival <= window.end &&
             (window.router == ingress || window.router == kAllRouters);
    });
  }

 private:
  static constexpr wire::RouterWorkerId kAllRouters = wire::kNoRouterWorker;
  static constexpr size_t kMaxWindowCount = 256;

  struct Window {
    Time start;
    Time end;
    wire::RouterWorkerId router;
  };

  void AddWindow(const Window& window) {
    if (windows_.size() == kMaxWindowCount) windows_.pop_front();
    windows_.push_back(window);
  }

  const Duration link_timeout_;
  Time last_activity_time_ = kNever;
  absl::flat_hash_set<wire::RouterWorkerId> live_routers_;
  std::deque<Window> windows_;
};

}  // namespace shardnat::shard
