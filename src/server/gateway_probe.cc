#include "server/gateway_probe.h"

#include "base/status.h"

namespace shardnat::server {
namespace {

// Outlasts the verdict on a loss.
constexpr Duration kMinLosslessDuration = 3s;
constexpr Duration kSparsePingInterval = 1s;

}  // namespace

absl::StatusOr<GatewayProbe> GatewayProbe::Open(const io::Gateway& gateway, uint64_t token,
                                                Duration interval) {
  ASSIGN_OR_RETURN(io::PingSocket pings, io::PingSocket::Open(gateway, token));
  return GatewayProbe(std::move(pings), gateway, token, interval);
}

absl::Status GatewayProbe::SendProbe(size_t min_packet_size,
                                     std::optional<Ipv4Address> reflection_source) {
  const auto* gateway = std::get_if<Ipv4Address>(&gateway_);
  if (!reflections_ && reflection_source && gateway != nullptr) {
    auto socket = io::ReflectionSocket::Open(*gateway, *reflection_source, token_);
    if (socket.ok()) reflections_ = *std::move(socket);
  }
  if (reflections_) reflections_->SendPacket(min_packet_size);
  has_pinged_ = lossless_count_ < kMinLosslessDuration / interval_ ||
                lossless_count_ % (kSparsePingInterval / interval_) == 0;
  return has_pinged_ ? pings_.SendRequests(min_packet_size, 1) : absl::OkStatus();
}

int GatewayProbe::ReadAnswers(int probe_count) {
  const int reflection_count = reflections_ ? reflections_->ReadReflections(probe_count) : 0;
  // The machine's address or its public prefixes may have changed.
  if (reflection_count == 0) reflections_.reset();
  const int answer_count = has_pinged_ ? pings_.ReadReplies(probe_count) : reflection_count;
  lossless_count_ = answer_count > 0 && reflection_count > 0 ? lossless_count_ + 1 : 0;
  return answer_count;
}

}  // namespace shardnat::server
