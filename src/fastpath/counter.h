#pragma once

#include <cstdint>
#include <string_view>

namespace shardnat::fastpath {

// The outcomes of a packet in the fast path. Each packet counts under exactly one.
enum class Counter : uint8_t {
  kOutboundTranslated,
  kInboundTranslated,
  kOutboundSentByWorker,  // These two were translated, but XDP could not send them.
  kInboundSentByWorker,
  kDeliveryRelayed,
  kPassedToWorker,
  kRefusedWithoutCredit,
  kPassedToKernel,
  kProbeAnswered,
  // The rest are drops.
  kMalformedDatagram,
  kUnauthenticDatagram,
  kStaleDatagram,
  kDatagramFromUplink,
  kUnsupportedPacket,
  kUnsolicitedPacket,
  kUnusableCopy,
  kWorkerRateLimit,
  kWorkerQueueFull,
  kProbeIgnored,
  kCount,
};

constexpr bool IsDrop(Counter counter) { return counter >= Counter::kMalformedDatagram; }

std::string_view GetName(Counter counter);

}  // namespace shardnat::fastpath
