#include "packet/flow_key.h"

#include "absl/strings/ascii.h"
#include "base/status.h"

namespace shardnat::packet {

std::string_view GetName(Protocol protocol) {
  switch (protocol) {
    case Protocol::kIcmp:
      return "icmp";
    case Protocol::kTcp:
      return "tcp";
    case Protocol::kUdp:
      return "udp";
  }
  return "unknown";
}

absl::StatusOr<Protocol> ParseProtocol(std::string_view text) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    if (absl::AsciiStrToLower(std::string(text)) == GetName(protocol)) return protocol;
  }
  return MakeInvalidArgument("invalid protocol \"{:.32}\": expected tcp, udp or icmp", text);
}

std::string ToString(const FlowKey& flow) {
  return fmt::format("tenant {} {} {} -> {}", ToNumber(flow.tenant), GetName(flow.protocol),
                     ToString(flow.inside), ToString(flow.remote));
}

}  // namespace shardnat::packet
