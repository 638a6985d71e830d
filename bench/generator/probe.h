#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "packet/flow_key.h"

namespace shardnat::bench {

// A packet's role in its flow. Each step after kOpen answers the one before it, except that kClose
// directly follows kOpenAck. A UDP flow has only kOpen, kOpenReply and kData.
enum class Step : uint8_t { kData, kOpen, kOpenReply, kOpenAck, kClose, kCloseReply, kCloseAck };

inline constexpr size_t kMinProbeSize = 60;
inline constexpr size_t kMaxProbeSize = 1400;

// A valid TCP or UDP packet that names its flow, step and send time. TCP segments without data
// carry them in the timestamp option.
struct Probe {
  uint32_t flow_id = 0;
  Step step = Step::kData;
  Time send_time;  // With a resolution of 128 ns.
  packet::Protocol protocol = packet::Protocol::kTcp;
  Endpoint source;
  Endpoint destination;
  uint32_t sequence = 0;  // These two are inputs only for TCP data. Both directions start at 1.
  uint32_t acknowledgment = 0;
  size_t size = kMinProbeSize;  // Of the IP packet. Must be kMinProbeSize for TCP without data.
};

using ProbeBuffer = std::array<uint8_t, kMaxProbeSize>;

Bytes BuildProbe(const Probe& probe, ProbeBuffer& buffer);

// Fails if a length, a checksum or a payload byte is wrong. `now` must be less than a minute after
// the send time.
std::optional<Probe> ParseProbe(Bytes packet, Time now);

// Whether `packet` is a valid ACK from `source_prefix` without options or payload. The gateway
// sends one for a replayed copy of a connection's first data, and after a run of duplicate ACKs.
bool IsBareAck(Bytes packet, const Ipv4Prefix& source_prefix);

}  // namespace shardnat::bench
