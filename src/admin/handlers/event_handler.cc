#include "admin/handlers/handlers.h"
#include "base/calendar_time.h"

namespace shardnat::admin {

void AddEventHandler(Server& server, server::NodeServer& node) {
  server.AddQueryHandler("/v1/events", [&node] {
    constexpr std::array kSeverityNames = {"info", "warning", "error"};
    nlohmann::json events = nlohmann::json::array();
    for (const auto& [time, event] : node.GetRecentEvents()) {
      events.push_back({{"time", FormatCalendarTime(absl::FromChrono(time))},
                        {"severity", kSeverityNames.at(ToNumber(event.severity))},
                        {"name", event.name},
                        {"message", event.message}});
    }
    return events;
  });
}

}  // namespace shardnat::admin
