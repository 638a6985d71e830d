#pragma once

#include "base/counters.h"
#include "base/packet_sink.h"
#include "base/rate_limiter.h"
#include "packet/fragmenter.h"
#include "packet/large_packet.h"
#include "wire/link_set.h"

namespace shardnat::wire {

enum class DeviceDrop : uint8_t {
  kStaleDevicePacket,
  kMalformedPacket,
  kUnsupportedPacket,
  kPacketTooBig,
  kCount
};
std::string_view GetName(DeviceDrop drop);

// Admits the plain packets of a device, a VM's or an uplink, into the tunnel.
class DeviceGate {
 public:
  // A gate that serves several VMs must not limit its ICMP errors, or one tenant could suppress the
  // path MTU discovery of the others. Each error returns only to the VM that caused it.
  enum class ErrorRate : uint8_t { kLimited, kUnlimited };

  // `links` must outlive the gate.
  DeviceGate(LinkSet& links, const LinkSettings& settings,
             ErrorRate error_rate = ErrorRate::kLimited)
      : links_(links), tunnel_mtu_(GetTunnelMtu(settings.underlay_mtu)), error_rate_(error_rate) {}

  // Calls `emit(const PacketView&, Bytes)` with each valid packet and its bytes, or once for each
  // fragment if it exceeds the tunnel MTU. If such a packet forbids fragmentation, calls
  // `respond(Bytes)` with an ICMP error for its sender instead.
  template <typename Emitter, typename Responder>
  void AdmitPackets(Time now, std::span<const Bytes> packets, Emitter emit, Responder respond) {
    if (links_.IsDeviceInputStale(now)) {
      return drops_.Add(DeviceDrop::kStaleDevicePacket, packets.size());
    }
    for (const Bytes bytes : packets) {
      const packet::PacketView packet = packet::ParsePacket(bytes);
      if (packet.IsValid() && (packet.bytes.size() <= tunnel_mtu_ || !packet.HasDontFragment())) {
        packet::ForEachFragment(packet, tunnel_mtu_, [&](Bytes part) { emit(packet, part); });
      } else {
        RejectPacket(now, packet, respond);
      }
    }
  }

  // Whether AdmitPackets() would emit every segment of `packet` unchanged.
  bool AdmitsSegments(Time now, const packet::LargePacket& packet) {
    return !links_.IsDeviceInputStale(now) &&
           packet.view.GetHeadersSize() + packet.segment_size <= tunnel_mtu_;
  }

  void AddDropsTo(CounterMap& total) const { drops_.AddTo(total); }

 private:
  static constexpr uint64_t kIcmpErrorsPerSecond = 10'000;

  void RejectPacket(Time now, const packet::PacketView& packet,
                    absl::FunctionRef<void(Bytes)> respond);

  LinkSet& links_;
  size_t tunnel_mtu_;
  ErrorRate error_rate_;
  RateLimiter icmp_limiter_{kIcmpErrorsPerSecond};
  Counters<DeviceDrop> drops_;
};

}  // namespace shardnat::wire
