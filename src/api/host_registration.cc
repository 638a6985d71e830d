#include "api/host_registration.h"

#include <thread>

#include "admin/client.h"
#include "admin/token.h"
#include "base/status.h"
#include "etcd/backoff.h"

namespace shardnat::api {
namespace {

void RegisterHost(const std::vector<Endpoint>& endpoints, const admin::Credentials& credentials,
                  const admin::Request& request) {
  etcd::Backoff backoff(200ms, 30s);
  std::vector<absl::Status> last_errors(endpoints.size());
  for (size_t attempt = Random::CreateFromEntropy().DrawBelow(endpoints.size());; ++attempt) {
    const size_t index = attempt % endpoints.size();
    const absl::Status status = SendRequest(endpoints[index], credentials, request).status();
    if (status.ok()) break;
    if (std::exchange(last_errors[index], status) != status) {
      fmt::print(stderr, "warning: cannot register with the API at {}: {}\n",
                 ToString(endpoints[index]), std::string(status.message()));
    }
    std::this_thread::sleep_for(backoff.DrawDelay());
  }
  fmt::print(stderr, "Registered with the API.\n");
}

}  // namespace

absl::Status StartHostRegistration(const config::HostConfig& config) {
  if (config.api.endpoints.empty()) return absl::OkStatus();
  admin::Credentials credentials{.ca_path = config.api.ca_file};
  ASSIGN_OR_RETURN(credentials.token, admin::ReadTokenFile(config.api.token_file));
  ASSIGN_OR_RETURN(const std::string admin_token,
                   admin::ReadTokenFile(config.node.admin.token_file));
  admin::Request request{.path = "/v1/hosts/" + config.node.name,
                         .body = {{"tunnel_address", ToString(config.node.listen.address)},
                                  {"admin_port", config.node.admin.listen->port},
                                  {"admin_token", admin_token}},
                         .is_put = true};
  // Not joined: an agent's successor cannot start before it has exited, and must not wait for the
  // API.
  std::thread(RegisterHost, config.api.endpoints, std::move(credentials), std::move(request))
      .detach();
  return absl::OkStatus();
}

}  // namespace shardnat::api
