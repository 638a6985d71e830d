#include "absl/time/time.h"
#include "admin/handlers/handlers.h"

namespace shardnat::admin {

void AddEventHandler(Server& server, server::NodeServer& node) {
  server.AddQueryHandler("/v1/events", [&node] {
    constexpr std::array kSeverityNames = {"info", "warning", "error"};
    nlohmann::json events = nlohmann::json::array();
    for (const auto& [time, event] : node.GetRecentEvents()) {
      events.push_back({{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(time),
                                                  absl::UTCTimeZone())},
                        {"severity", kSeverityNames.at(ToNumber(event.severity))},
                        {"name", event.name},
                        {"message", event.message}});
    }
    return events;
  });
}

}  // namespace shardnat::admin
