#include "host/host_agent.h"

#include <algorithm>
#include <atomic>

#include "base/status.h"
#include "host/flow_packet.h"

namespace shardnat::host {
namespace {

using packet::PacketView;
using tunnel::AttachedHeader;
using tunnel::MessageType;
using tunnel::Type;
using Drop = HostDrop;

constexpr Duration kHelloRetryInterval = 100ms;
constexpr size_t kMaxHelloCountPerInterval = 256;
// An idle host learns of a new map from the answer.
constexpr Duration kPeriodicHelloInterval = 1s;
// Each VM sends one in this many intervals, and so learns of its tenant's new timeouts.
constexpr size_t kHelloIntervalCountPerVm = 4;

std::vector<uint8_t> BuildMessageBody(const AttachedVm& vm, Bytes message) {
  std::vector<uint8_t> body(sizeof(Ipv4Address) + message.size());
  Store32(body.data(), vm.token.inside_address.value);
  std::ranges::copy(message, body.begin() + sizeof(Ipv4Address));
  return body;
}

// Without a map it guesses, with the same probability for each magnitude of id. A wrong guess
// follows the route of the whole prefix, whose shards may be down.
SliceId DrawSlice(const placement::MapPointer& map, Random& random) {
  if (map != nullptr) return map->slices()[random.DrawBelow(map->slices().size())].id;
  constexpr int kIdBitCount = 8 * sizeof(SliceId);
  return static_cast<SliceId>(random.DrawBelow(uint64_t{2} << random.DrawBelow(kIdBitCount)));
}

bool IsCopyObsolete(const FlowStore& flows, Bytes datagram) {
  const auto header = LoadUnaligned<AttachedHeader>(datagram.data());
  if (header.hop.type != Type::kOutbound) return false;
  const PacketView view = packet::ParsePacket(datagram.subspan(sizeof(header)));
  if (view.kind != packet::PacketKind::kTcp) return false;
  const std::optional<FlowPacket> packet =
      ReadFlowPacket(MakeAttachmentKey(header.attachment.vm, header.attachment.move_counter), view,
                     packet::Direction::kOutbound);
  const auto entry = packet ? flows.FindEntry(packet->id) : std::nullopt;
  return entry && entry->tcp.IsCopyObsolete(packet->segment);
}

}  // namespace

HostAgent::HostAgent(const HostConfig& config, const HostEnvironment& environment, Random random,
                     HostTables& tables, CopySource& copies, DatagramSender& sender,
                     EventSink& events, VmPacketSink& vm_sink)
    : report_send_clock_offset_(environment.report_send_clock_offset),
      report_map_(environment.report_map),
      announces_attachments_(environment.announces_attachments),
      max_packet_age_(config.link.max_packet_age),
      random_(std::move(random)),
      tables_(tables),
      sender_(sender),
      flows_(tables, config.vm_limits.flow_count, random_()),
      attachments_(config, environment.listen, tables, flows_, events),
      forwarder_(
          tables, config.link.replay_ring_bytes, sender, vm_sink,
          [this](const AgentEvent& event, Bytes packet) { HandleEvent(now_, event, packet); }),
      slow_path_(tables, flows_, forwarder_, vm_sink),
      paths_(config, random_.Fork(), host_, sender, {&copies, &forwarder_},
             [this](Bytes copy) { return IsCopyObsolete(flows_, copy); }),
      maps_(config.map_delay, environment.saved_map),
      scanner_(flows_, outages_, max_packet_age_, *this) {
  WriteSettings(config, environment);
  if (host_.placement.Get().version == 0 && maps_.map() != nullptr) WritePlacement();
}

void HostAgent::WriteSettings(const HostConfig& config, const HostEnvironment& environment) {
  HostSettings& settings = host_.settings;
  // A jump of the send clock would make the datagrams in flight seem stale.
  if (settings.listen.port == 0) {
    settings.send_clock_offset_ns = environment.send_clock_offset.count();
  } else {
    report_send_clock_offset_(Duration(settings.send_clock_offset_ns));
  }
  settings.max_packet_age_ns = max_packet_age_.count();
  settings.token_intervals = {TokenBucket::kBurstNs / config.vm_limits.packet_rate,
                              TokenBucket::kBurstNs / config.vm_limits.first_packet_rate};
  settings.tunnel_mtu = config.link.underlay_mtu - tunnel::kMaxOverhead;
  settings.listen = environment.listen;
}

void HostAgent::WritePlacement() {
  const placement::PlacementMap::Contents& map = maps_.map()->contents();
  host_.placement.Write([&](Placement& placement) {
    // Any slice finds a flow's session, though more slowly.
    placement.version = map.homes.size() <= placement.homes.size() ? map.version : 0;
    if (placement.version == 0) return;
    placement.bucket_count = map.homes.size();
    placement.hash_key = LoadUnaligned<tunnel::MacKey>(map.hash_key.data());
    std::ranges::copy(map.homes, placement.homes.begin());
  });
  flows_.EraseRedirects([&](SliceId slice) { return maps_.map()->FindSlice(slice) == nullptr; });
}

absl::Status HostAgent::AttachVm(const tunnel::AttachmentToken& token) {
  next_hello_time_ = Time::min();
  scanner_.CheckAllEntries();
  return attachments_.AttachVm(token);
}

absl::Status HostAgent::DetachVm(VmId vm) {
  announcer_.StopAnnouncing(vm);
  scanner_.CheckAllEntries();
  return attachments_.DetachVm(vm);
}

void HostAgent::SetHasDevice(VmId vm, bool has_device) {
  if (const AttachedVm* attached = attachments_.FindVm(vm)) {
    tunnel::StoreShared(tables_.GetEntry<VmEntry>(attached->slot)->lacks_device, !has_device);
  }
}

const AttachedVm* HostAgent::FindAttachedVm(AttachmentKey attachment) const {
  const auto entry = attachments_.vms().find(GetVmId(attachment));
  return entry != attachments_.vms().end() && entry->second.GetKey() == attachment ? &entry->second
                                                                                   : nullptr;
}

bool HostAgent::HasAttachment(AttachmentKey attachment) const {
  return FindAttachedVm(attachment) != nullptr;
}

SliceId HostAgent::SelectNoticeSlice(const FlowEntry& entry) {
  return slow_path_.SelectSlice(*FindAttachedVm(entry.id.attachment), entry.id, entry.redirect);
}

void HostAgent::SendNotices(Time now, VmId vm, SliceId slice,
                            std::span<const tunnel::CloseNotice> notices) {
  const AttachedVm* sender = attachments_.FindVm(vm);
  if (sender == nullptr || !sender->keys) return;
  counters_.Add(HostCounter::kCloseNotices, notices.size());
  SendMessage(now, sender, MessageType::kCloseNotices,
              {reinterpret_cast<const uint8_t*>(notices.data()), notices.size_bytes()}, slice);
}

void HostAgent::SendProbe(Time now, const FlowEntry& entry, packet::Direction direction,
                          const TcpSegment& probe) {
  const AttachedVm* vm = attachments_.FindVm(GetVmId(entry.id.attachment));
  if (vm == nullptr) return;
  counters_.Add(HostCounter::kSocketProbes);
  direction == packet::Direction::kOutbound ? slow_path_.SendSegmentFromVm(now, *vm, entry, probe)
                                            : slow_path_.SendSegmentToVm(*vm, entry.id, probe);
}

ExportedFlows HostAgent::ExportFlows(AttachmentKey attachment, ExportPage page) {
  // The scanner starts the delay again, so that no entry is released during a long export.
  if (page.first_index > 1) flows_.GetAttachment(attachment).release_time = kNever;
  return host::ExportFlows(flows_, attachment, /*has_ended=*/!HasAttachment(attachment), page);
}

void HostAgent::StartImport(Time now, AttachmentKey attachment) {
  if (!HasAttachment(attachment)) importer_.StartImport(now, attachment);
}

uint32_t HostAgent::ImportFlows(Time now, AttachmentKey attachment, const ExportedFlows& flows) {
  std::vector<AttachmentKey> ended = flows_.ListAttachments(GetVmId(attachment));
  std::erase_if(ended, [&](AttachmentKey key) { return key >= attachment || HasAttachment(key); });
  return importer_.ImportFlows(now, attachment, flows, ended);
}

bool HostAgent::FinishImport(AttachmentKey attachment) {
  return importer_.FinishImport(attachment);
}

void HostAgent::HandleEvent(Time now, const AgentEvent& event, Bytes packet) {
  using Kind = AgentEvent::Kind;
  now_ = now;
  const AttachedVm* vm = FindAttachedVm(event.packet.id.attachment);
  if (event.kind == Kind::kPacketWithoutEntry) {
    importer_.RecordPacketWithoutEntry(event.packet, event.direction);
  } else if (event.kind == Kind::kWithheldAck) {
    duplicate_acks_.RecordWithheldAck(now, event.packet.id);
  } else if (event.kind == Kind::kQuery && vm != nullptr) {
    slow_path_.AnswerQuery(now, *vm, event, outages_, direct_answers_);
  } else if (event.kind == Kind::kVmPacket) {
    if (vm == nullptr || !vm->keys) return counters_.Add(Drop::kNotAttached);
    slow_path_.ForwardVmPacket(now, *vm, event, packet,
                               [&](const AgentEvent& next) { HandleEvent(now, next, {}); });
  }
}

void HostAgent::AdvanceSendClock(Time now, tunnel::CoarseTime reading) {
  const tunnel::CoarseTime own_reading =
      tunnel::ToCoarseTime(ReadSendClockNs(host_, ToNanoseconds(now)));
  const Duration lag(static_cast<int32_t>(reading - own_reading) *
                     (int64_t{1} << tunnel::kCoarseTimeShift));
  // A smaller lag is the drift between two clocks, which would add up.
  if (lag <= max_packet_age_ / 2) return;
  uint64_t& offset_ns = host_.settings.send_clock_offset_ns;
  tunnel::StoreShared(offset_ns, offset_ns + lag.count());
  report_send_clock_offset_(Duration(offset_ns));
}

void HostAgent::SendMessage(Time now, const AttachedVm* vm, MessageType type, Bytes message,
                            SliceId slice) {
  if (vm == nullptr || !vm->keys) return;
  AttachedHeader header;
  StartHeader(host_, ToNanoseconds(now), {vm->keys->id}, Type::kHostMessage, header);
  header.stamp.message_type = type;
  header.hop.slice = slice;
  // No router spreads kAnySlice over the shards there.
  if (slice == tunnel::kAnySlice && paths_.UsesBgpFabric()) {
    header.hop.slice = DrawSlice(maps_.map(), random_);
  }
  paths_.SendMessage(random_(), header, vm->keys->tunnel_key, BuildMessageBody(*vm, message));
}

void HostAgent::SendHellos(Time now) {
  next_hello_time_ = now + kHelloRetryInterval;
  const std::map<VmId, AttachedVm>& vms = attachments_.vms();
  auto entry = vms.upper_bound(last_pending_vm_);
  for (size_t index = 0, hello_count = 0;
       index < vms.size() && hello_count < kMaxHelloCountPerInterval; ++index, ++entry) {
    if (entry == vms.end()) entry = vms.begin();
    if (entry->second.state != AttachmentState::kPending) continue;
    SendMessage(now, &entry->second, MessageType::kHello);
    last_pending_vm_ = entry->first;
    ++hello_count;
  }
  if (now < next_periodic_hello_time_ && maps_.map() != nullptr) return;
  next_periodic_hello_time_ = now + kPeriodicHelloInterval;
  for (size_t index = 0;
       index < std::min(1 + vms.size() / kHelloIntervalCountPerVm, kMaxHelloCountPerInterval);
       ++index) {
    const AttachedVm* vm = attachments_.FindNextVmWithKeys(last_periodic_vm_);
    if (vm == nullptr) return paths_.ClearProbeKeys();
    last_periodic_vm_ = vm->token.vm;
    SendMessage(now, vm, MessageType::kHello);
    if (!paths_.HasProbeKey() && vm->keys) paths_.SetProbeKey(*vm->keys);
  }
}

void HostAgent::Receive(Time now, std::span<const Datagram> datagrams) {
  now_ = now;
  for (const Datagram& datagram : datagrams) {
    // A delivery gets here if it was fragmented, or came by an interface without the programs.
    if (!forwarder_.ForwardDatagram(now, datagram.source, datagram.bytes, datagram.wait_time)) {
      ReceiveDatagram(now, now - datagram.wait_time, datagram.bytes);
    }
  }
}

void HostAgent::ReceiveDatagram(Time now, Time arrival_time, Bytes datagram) {
  const auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  if (header && header->hop.type == Type::kEcho) {
    const auto echo = tunnel::ReadHeader<tunnel::Probe>(datagram);
    if (!echo || !paths_.HandleEcho(now, arrival_time, *echo))
      counters_.Add(Drop::kAuthenticationFailed);
    return;
  }
  if (!header || (header->hop.type != Type::kDelivery && header->hop.type != Type::kShardMessage)) {
    return counters_.Add(Drop::kMalformedDatagram);
  }
  const Bytes body = datagram.subspan(sizeof(AttachedHeader));
  AttachedVm* vm = attachments_.FindVm(header->attachment.vm);
  if (vm == nullptr) return counters_.Add(Drop::kNotAttached);
  const tunnel::AttachmentKeys* keys = vm->FindKeys(header->attachment);
  if (keys == nullptr) return counters_.Add(Drop::kWrongRecipient);
  if (!tunnel::IsAuthentic(*header, keys->tunnel_key, body)) {
    return counters_.Add(Drop::kAuthenticationFailed);
  }
  if (IsStale(host_, ToNanoseconds(now), (now - arrival_time).count(), *header))
    return counters_.Add(Drop::kStalePacket);
  maps_.HandleOffer(now, header->stamp.map_version, random_);
  HandleMessage(now, *vm, *header, body);
}

void HostAgent::HandleRedirect(const AttachedVm& vm, const tunnel::Redirect& redirect) {
  counters_.Add(HostCounter::kRedirects);
  const FlowId id{vm.GetKey(),
                  MakeTuple(redirect.inside_port, {redirect.remote_address, redirect.remote_port}),
                  static_cast<packet::Protocol>(redirect.protocol)};
  attachments_.SetHomeGroup(vm.token.vm,
                            redirect.is_home_group != 0 ? redirect.slice : tunnel::kAnySlice);
  const VmSettings& settings = tables_.GetEntry<VmEntry>(vm.slot)->settings.Get();
  flows_.SetRedirect(id, GetRedirect(host_, settings, redirect.remote_address, redirect.slice));
  if (redirect.flow_tag != tunnel::kUnknownFlowTag) flows_.SetFlowTag(id, redirect.flow_tag);
}

void HostAgent::HandleMessage(Time now, const AttachedVm& vm, const AttachedHeader& header,
                              Bytes message) {
  const MessageType type = header.stamp.message_type;
  if (type == MessageType::kAccepted || type == MessageType::kSuperseded) {
    if (message.size() == sizeof(tunnel::CoarseTime)) {
      AdvanceSendClock(now, LoadUnaligned<tunnel::CoarseTime>(message.data()));
    } else if (message.size() == sizeof(tunnel::FlowTimeouts)) {
      scanner_.SetTimeouts(vm.GetKey(), LoadUnaligned<tunnel::FlowTimeouts>(message.data()));
      Time& start_time = flows_.GetAttachment(vm.GetKey()).start_time;
      start_time = std::min(start_time, now);
    }
    const bool was_pending = vm.state == AttachmentState::kPending;
    attachments_.RecordVerdict(header.attachment, type == MessageType::kAccepted);
    if (vm.state != AttachmentState::kAccepted) {
      announcer_.StopAnnouncing(vm.token.vm);
    } else if (was_pending && announces_attachments_) {
      announcer_.StartAnnouncing(vm.token.vm);
    }
    if (vm.state == AttachmentState::kAccepted && vm.keys) paths_.SetProbeKey(*vm.keys);
  } else if (type == MessageType::kAnnouncementAck && message.size() == sizeof(SliceId)) {
    if (vm.keys && vm.keys->id == header.attachment) {
      announcer_.HandleAck(vm.token.vm, LoadUnaligned<SliceId>(message.data()),
                           header.stamp.map_version);
    }
  } else if (type == MessageType::kMapChunk) {
    if (!maps_.HandleChunk(message)) return;
    WritePlacement();
    report_map_(maps_.map());
  } else if (type == MessageType::kRedirect && message.size() == sizeof(tunnel::Redirect)) {
    HandleRedirect(vm, LoadUnaligned<tunnel::Redirect>(message.data()));
  } else if (type == MessageType::kCloseAcks && message.size() % sizeof(tunnel::CloseAck) == 0) {
    for (size_t offset = 0; offset < message.size(); offset += sizeof(tunnel::CloseAck)) {
      const auto ack = LoadUnaligned<tunnel::CloseAck>(&message[offset]);
      const AttachedVm* acked_vm = attachments_.FindVm(ack.vm);
      if (acked_vm != nullptr) scanner_.HandleAck(acked_vm->GetKey(), ack.notice);
    }
  } else {
    counters_.Add(Drop::kMalformedDatagram);
  }
}

void HostAgent::FollowMap(Time now) {
  if (tunnel::LoadShared(host_.offered_map_version) != 0) {
    maps_.HandleOffer(now, std::atomic_ref(host_.offered_map_version).exchange(0), random_);
  }
  if (host_.known_map_version != maps_.GetOfferedVersion()) {
    tunnel::StoreShared(host_.known_map_version, maps_.GetOfferedVersion());
  }
  if (const std::optional<std::string> request = maps_.TakeRequest(now)) {
    SendMessage(now, attachments_.FindNextVmWithKeys(last_periodic_vm_), MessageType::kMapRequest,
                AsBytes(*request));
  }
}

Time HostAgent::Poll(Time now, InputState /*input_state*/) {
  now_ = now;
  if (!std::exchange(has_polled_, true)) attachments_.DetachInheritedVms();
  importer_.ExpireImports(now);
  if (now >= next_hello_time_) SendHellos(now);
  FollowMap(now);
  const Time announcement_time = announcer_.Poll(now, maps_.map(), [&](VmId vm, SliceId slice) {
    SendMessage(now, attachments_.FindVm(vm), MessageType::kAnnouncement, {}, slice);
  });
  const Time scan_time = scanner_.Poll(now);
  const Time ack_time = duplicate_acks_.Poll(now, [&](const FlowEntry& entry, const auto& ack) {
    if (const AttachedVm* vm = FindAttachedVm(entry.id.attachment)) {
      slow_path_.SendSegmentFromVm(now, *vm, entry, ack);
    }
  });
  direct_answers_.Flush(sender_);
  forwarder_.Flush();
  const Time probe_time = paths_.Poll(now);
  if (!paths_.HasHealthyRouter()) outages_.RecordOutage(now);
  return std::min(
      {probe_time, ack_time, scan_time, announcement_time, next_hello_time_, maps_.GetDeadline()});
}

HostStatus HostAgent::GetStatus() const {
  // A host without a usable attachment has no key with which to ask for the map.
  HostStatus status{
      .is_ready = maps_.map() != nullptr || attachments_.FindNextVmWithKeys({}) == nullptr,
      .map_version = maps_.GetVersion(),
      .flow_count = flows_.header().entry_count,
      .cached_flow_count = flows_.header().redirect_count,
      .links = paths_.GetStatus()};
  for (const auto& [id, vm] : attachments_.vms()) {
    status.vms.push_back({vm.token, vm.state});
    status.is_ready &=
        vm.state == AttachmentState::kAccepted || vm.state == AttachmentState::kRejected;
  }
  Counters<HostCounter> counters;
  Counters<HostDrop> drops;
  for (const PacketCounters& cpu : tables_.GetEntries<PacketCounters>()) {
    for (uint8_t index = 0; index < ToNumber(HostCounter::kCount); ++index) {
      counters.Add(HostCounter{index}, cpu.counters[index]);
    }
    for (uint8_t index = 0; index < ToNumber(HostDrop::kCount); ++index) {
      drops.Add(HostDrop{index}, cpu.drops[index]);
    }
  }
  counters.AddTo(status.counters);
  drops.AddTo(status.drops);
  if (!paths_.UsesBgpFabric()) {
    status.links.counters[std::string(GetName(wire::LinkCounter::kDatagramsSent))] +=
        counters.Get(HostCounter::kPacketsToRouters);
  }
  return status;
}

}  // namespace shardnat::host
