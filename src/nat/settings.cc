#include "nat/settings.h"

#include "base/status.h"

namespace shardnat::nat {
namespace {

constexpr uint16_t kMinTunnelMtu = 576;

absl::Status ValidateTimeout(std::string_view name, Duration timeout) {
  if (timeout > 0s && timeout <= kMaxTimeout) return absl::OkStatus();
  return MakeInvalidArgument("timeouts.{} is {}: it must be positive and at most {}", name,
                             FormatDuration(timeout), FormatDuration(kMaxTimeout));
}

}  // namespace

absl::Status ValidateIdleTimeouts(const IdleTimeouts& timeouts) {
  RETURN_IF_ERROR(ValidateTimeout("tcp_established", timeouts.tcp_established));
  RETURN_IF_ERROR(ValidateTimeout("tcp_opening", timeouts.tcp_opening));
  RETURN_IF_ERROR(ValidateTimeout("tcp_closed", timeouts.tcp_closed));
  if (timeouts.tcp_half_closed != 0s) {
    RETURN_IF_ERROR(ValidateTimeout("tcp_half_closed", timeouts.tcp_half_closed));
  }
  RETURN_IF_ERROR(ValidateTimeout("udp", timeouts.udp));
  RETURN_IF_ERROR(ValidateTimeout("answered_dns", timeouts.answered_dns));
  return ValidateTimeout("icmp", timeouts.icmp);
}

absl::Status ValidateSettings(const Settings& settings) {
  RETURN_IF_ERROR(ValidateIdleTimeouts(settings.timeouts));
  RETURN_IF_ERROR(ValidateTimeout("port_quarantine", settings.port_quarantine));
  RETURN_IF_ERROR(
      ValidateTimeout("port_quarantine_same_remote", settings.port_quarantine_same_remote));
  if (settings.port_quarantine_same_remote < settings.port_quarantine) {
    return MakeInvalidArgument(
        "timeouts.port_quarantine_same_remote ({}) must be at least timeouts.port_quarantine ({})",
        FormatDuration(settings.port_quarantine_same_remote),
        FormatDuration(settings.port_quarantine));
  }
  if (settings.outage_extension != 0s) {
    RETURN_IF_ERROR(ValidateTimeout("outage_extension", settings.outage_extension));
  }
  if (settings.first_port == 0 || settings.first_port > settings.last_port) {
    return MakeInvalidArgument("ports.first ({}) must be between 1 and ports.last ({})",
                               settings.first_port, settings.last_port);
  }
  if (settings.fair_share_alpha == 0)
    return MakeInvalidArgument("ports.fair_share_alpha must not be 0");
  if (settings.tunnel_mtu < kMinTunnelMtu) {
    return MakeInvalidArgument("tunnel_mtu ({}) must be at least {}", settings.tunnel_mtu,
                               kMinTunnelMtu);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::nat
