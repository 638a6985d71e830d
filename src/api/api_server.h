#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "api/api_config.h"
#include "api/api_metrics.h"
#include "api/backend.h"
#include "api/route.h"

namespace shardnat::api {

// Serves ListRoutes(). It keeps nothing that it cannot read from etcd again, so any number of
// instances can serve one cluster. journal/api.md explains the design.
class ApiServer {
 public:
  // Returns once the server accepts connections, which may be before it has read etcd.
  static absl::StatusOr<std::unique_ptr<ApiServer>> Start(const ApiConfig& config);

  uint16_t GetPort() const { return port_; }

 private:
  using Response = absl::StatusOr<admin::HttpContent>;

  ApiServer(ApiConfig config, std::unique_ptr<operations::OperatorClient> client);

  absl::Status CheckAccess(const admin::HttpRequest& request);
  Response HandleRequest(const admin::HttpRequest& request);
  // Audits a response that the listener sends without HandleRequest().
  void RecordRefusal(const admin::HttpRequest& request, int http_status, const absl::Status& error);
  nlohmann::json CreateAuditEntry(const admin::HttpRequest& request,
                                  const store::TokenRecord& token);
  absl::Status WriteResponseEntry(nlohmann::json entry, int http_status, const absl::Status& error);
  Response DispatchRequest(const admin::HttpRequest& request, const store::ClusterState& state,
                           const store::TokenRecord& token, nlohmann::json& audit_entry);
  // Adds the arguments to `audit_entry`.
  Response CallRoute(const Route& route, const admin::HttpRequest& request,
                     const store::ClusterState& state, const store::TokenRecord& token,
                     nlohmann::json& audit_entry);
  absl::Status WriteAuditEntry(const nlohmann::json& entry);
  // Limits the threads that tenants and hosts occupy. The result frees its slot when destroyed.
  absl::StatusOr<std::shared_ptr<void>> AcquireSlot(const store::TokenRecord& token);

  const ApiConfig config_;
  const std::string openapi_text_;
  Backend backend_;
  ApiMetrics metrics_;
  std::atomic<uint64_t> request_count_ = 0;
  std::mutex slot_mutex_;
  std::multiset<store::TokenId> slot_users_;  // Guarded by slot_mutex_.
  uint16_t port_ = 0;
  admin::HttpListener listener_;  // Last, because its threads use the other members.
};

}  // namespace shardnat::api
