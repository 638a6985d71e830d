#include "api/api_metrics.h"

#include <prometheus/text_serializer.h>

namespace shardnat::api {

ApiMetrics::ApiMetrics()
    : requests_(prometheus::BuildCounter()
                    .Name("shardnat_api_requests_total")
                    .Help("Requests by operation and HTTP status.")
                    .Register(registry_)),
      durations_(prometheus::BuildHistogram()
                     .Name("shardnat_api_request_duration_seconds")
                     .Help("The time that an operation's successful requests took.")
                     .Register(registry_)),
      audit_failures_(prometheus::BuildCounter()
                          .Name("shardnat_api_audit_failures_total")
                          .Help("Entries that could not be written to the audit log.")
                          .Register(registry_)
                          .Add({})) {}

void ApiMetrics::RecordRequest(const std::string& operation, int http_status, Duration duration) {
  constexpr int kFirstErrorStatus = 400;
  requests_.Add({{"operation", operation}, {"status", std::to_string(http_status)}}).Increment();
  if (http_status >= kFirstErrorStatus) return;
  const prometheus::Histogram::BucketBoundaries buckets = {0.01, 0.025, 0.05, 0.1, 0.2, 0.5, 1, 5};
  durations_.Add({{"operation", operation}}, buckets).Observe(ToSeconds(duration));
}

std::string ApiMetrics::Format() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

}  // namespace shardnat::api
