#include "metrics/exposition.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace shardnat::metrics {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(ExpositionTest, ExportsCountersAndOnlyOwnedSlices) {
  const std::string text = FormatMetrics(nlohmann::json::parse(R"({
    "id": "shard-0", "ready": true, "refused": {"session_cap": 3},
    "link_problems": [{"peer": "host-1", "state": "down"}, {"peer": "host-2", "state": "down"}],
    "slices": [{"prefix": "198.18.0.4/30", "role": "buddy"},
               {"prefix": "198.18.0.0/30", "role": "owner", "protection": "no_buddy",
                "port_utilization": 0.75,
                "ports": {"total": 8, "bound": 3, "quarantined": 1, "free": 4, "restricted": 2}}]
  })"));
  EXPECT_THAT(text, HasSubstr("shardnat_ready{node=\"shard-0\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE shardnat_refused_packets_total counter\n"));
  EXPECT_THAT(text, HasSubstr("{node=\"shard-0\",reason=\"session_cap\"} 3\n"));
  EXPECT_THAT(text, HasSubstr("link_problems{node=\"shard-0\",state=\"down\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("protected{node=\"shard-0\",slice=\"198.18.0.0/30\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("ratio{node=\"shard-0\",slice=\"198.18.0.0/30\"} 0.75\n"));
  EXPECT_THAT(text, Not(HasSubstr("198.18.0.4")));
}

TEST(ExpositionTest, EscapesLabelValues) {
  const std::string text = FormatMetrics(
      {{"id", "a\"} 9\nb"}, {"ready", false}, {"link_problems", nlohmann::json::array()}});
  EXPECT_THAT(text, HasSubstr(R"(shardnat_ready{node="a\"} 9\nb"} 0)"));
}

}  // namespace
}  // namespace shardnat::metrics
