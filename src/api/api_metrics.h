#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string>

#include "base/time.h"

namespace shardnat::api {

// Thread-safe. No label comes from a request's text, so the number of series is bounded.
class ApiMetrics {
 public:
  ApiMetrics();

  void RecordRequest(const std::string& operation, int http_status, Duration duration);
  void RecordAuditFailure() { audit_failures_.Increment(); }
  std::string Format() const;

 private:
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& requests_;
  prometheus::Family<prometheus::Histogram>& durations_;
  prometheus::Counter& audit_failures_;
};

}  // namespace shardnat::api
