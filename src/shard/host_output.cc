#include "shard/host_output.h"

#include <fmt/format.h>

#include <utility>

#include "base/mix_bits.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using tunnel::AttachedHeader;
using tunnel::HopHeader;
using tunnel::MessageType;

// The body of a MessageType::kPathProbe. The time and the incarnation make a captured echo useless.
struct PathProbe {
  uint64_t send_time_ns = 0;
  uint32_t incarnation_low_bits = 0;
  ShardId origin{};
  ShardId relay{};  // `origin` on the direct path.
};

// One probe in this many is as large as a delivery, so that a path with too small an MTU is lossy.
constexpr uint64_t kLargeProbePeriod = 4;

void AppendBytes(Bytes bytes, tunnel::Buffer& buffer) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

}  // namespace

HostOutput::HostOutput(const fastpath::TableSet& tables, int worker_index, const VmDirectory& vms,
                       fastpath::VmWriter& vm_writer, tunnel::DatagramBatch& batch,
                       EventSink& events)
    : shard_(tables.shard()),
      worker_index_(worker_index),
      vms_(vms),
      vm_writer_(vm_writer),
      batch_(batch),
      events_(events),
      monitor_(shard_.settings.shard, *this) {}

void HostOutput::HandleClusterState(const store::ClusterState& state) { intents_ = state.intents; }

void HostOutput::SendToHost(Time now, const fastpath::VmLocation& vm, MessageType type, Bytes body,
                            const HopHeader& hop) {
  SendOnPath(now, vm, type, body, hop, monitor_.RecordDelivery(now, vm.attachment));
}

void HostOutput::SendOnPath(Time now, const fastpath::VmLocation& vm, MessageType type, Bytes body,
                            const HopHeader& hop, std::optional<ShardId> relay) {
  AttachedHeader header{hop, vm.attachment, MakeStamp(shard_, fastpath::ToNanoseconds(now))};
  header.stamp.message_type = type;
  const std::optional<Endpoint> relay_endpoint =
      relay ? FindShardEndpoint(*relay, hop) : std::nullopt;
  const auto append_datagram = [&](tunnel::Buffer& buffer) {
    tunnel::AppendAttachedDatagram(
        type == MessageType::kPacket ? tunnel::Type::kDelivery : tunnel::Type::kShardMessage,
        header, vm.key, body, buffer);
    if (relay_endpoint && type != MessageType::kPacket)
      AppendBytes(wire::EncodeRecord(vm.inside_address), buffer);
  };
  batch_.AddDatagram(relay_endpoint.value_or(vm.attachment.GetHostEndpoint()),
                     SocketIndex::kPrimary, append_datagram);
}

void HostOutput::RelayToHost(const AttachedHeader& header, Bytes body) {
  ForwardDatagram(header.attachment.GetHostEndpoint(), header, body);
}

void HostOutput::HandleEcho(Time now, AttachedHeader header, Bytes body) {
  const auto probe = wire::DecodeRecord<PathProbe>(body.subspan(sizeof(Ipv4Address)));
  if (!probe) return;
  const fastpath::Settings& settings = shard_.settings;
  if (probe->origin != settings.shard) {
    // Only once, because an outdated registration can name this shard's own address.
    const std::optional<Endpoint> origin = FindShardEndpoint(probe->origin, header.hop);
    const bool is_copy = std::exchange(header.hop.flags, HopHeader::kCopyFlag) != 0;
    if (origin && !is_copy) ForwardDatagram(*origin, header, body);
  } else if (probe->incarnation_low_bits == settings.incarnation_low_bits &&
             fastpath::ToNanoseconds(now) - probe->send_time_ns <= settings.max_packet_age_ns) {
    const Endpoint host = header.attachment.GetHostEndpoint();
    const bool is_direct = probe->relay == probe->origin;
    monitor_.HandleEcho(now, host, is_direct ? std::nullopt : std::optional(probe->relay));
    // The relay may have restarted with another endpoint.
    if (monitor_.FindRelay(host) == probe->relay) WriteRelay(host, probe->relay);
  }
}

void HostOutput::Poll(Time now) {
  // Each delivery is still recorded in time for the next probe, or within half an interval.
  vm_writer_.ScanEntries(
      now,
      [&](const tunnel::AttachmentId& attachment) { monitor_.RecordDelivery(now, attachment); },
      monitor_.GetActiveInterval() / 2);
  monitor_.SetWorkerIsolated(is_isolated_());
  monitor_.Poll(now);
}

bool HostOutput::SendProbe(Time now, Endpoint host, VmId vm, std::optional<ShardId> relay) {
  const fastpath::VmLocation location = vms_.Locate(vm);
  if (!location.is_known || location.attachment.GetHostEndpoint() != host) return false;
  const fastpath::Settings& settings = shard_.settings;
  const PathProbe probe{fastpath::ToNanoseconds(now), settings.incarnation_low_bits, settings.shard,
                        relay.value_or(settings.shard)};
  tunnel::Buffer body;
  AppendBytes(wire::EncodeRecord(probe), body);
  // The probes of one time have one size on all paths. The echo or a relay adds the VM's address.
  if (MixBits(probe.send_time_ns + host.address.value) % kLargeProbePeriod == 0) {
    body.resize(settings.tunnel_mtu - sizeof(Ipv4Address));
  }
  // The echo keeps the slice, which only selects the worker.
  SendOnPath(now, location, MessageType::kPathProbe, body,
             {.slice = static_cast<SliceId>(worker_index_)}, relay);
  return true;
}

std::optional<ShardId> HostOutput::FindNextRelay(ShardId previous) const {
  auto entry = intents_.FindLowerBound(static_cast<ShardId>(ToNumber(previous) + 1));
  for (size_t count = 0; count < intents_.size(); ++count, ++entry) {
    if (entry == intents_.end()) entry = intents_.begin();
    const auto& [id, intent] = *entry;
    if (id != shard_.settings.shard && intent.membership != store::Membership::kRemoved) return id;
  }
  return std::nullopt;
}

void HostOutput::HandleRelayChange(Endpoint host, std::optional<ShardId> relay) {
  WriteRelay(host, relay);
  // One event for each host could flood the log.
  const bool has_relayed_hosts = monitor_.relayed_count() > 0;
  if (std::exchange(has_relayed_hosts_, has_relayed_hosts) == has_relayed_hosts) return;
  events_.ReportEvent(relay ? Event{Event::Severity::kWarning, "host_relay_started",
                                    fmt::format("the host at {} answers only through {}",
                                                ToString(host), ToString(*relay))}
                            : Event{Event::Severity::kInfo, "host_relay_ended",
                                    "no host is reached through another shard"});
}

void HostOutput::WriteRelay(Endpoint host, std::optional<ShardId> relay) {
  const HopHeader probe_hop{.slice = static_cast<SliceId>(worker_index_)};
  vm_writer_.SetRelay(host, relay ? FindShardEndpoint(*relay, probe_hop) : std::nullopt);
}

std::optional<Endpoint> HostOutput::FindShardEndpoint(ShardId shard, const HopHeader& hop) const {
  const store::ShardRegistration* registration = find_registration_(shard);
  if (registration == nullptr) return std::nullopt;
  return GetWorkerEndpoint(registration->endpoint,
                           GetWorkerIndex(hop.slice, registration->worker_count),
                           SocketIndex::kPrimary);
}

void HostOutput::ForwardDatagram(Endpoint destination, const AttachedHeader& header, Bytes body) {
  batch_.AddDatagram(destination, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
    AppendBytes(wire::EncodeRecord(header), buffer);
    AppendBytes(body, buffer);
  });
}

}  // namespace shardnat::shard
