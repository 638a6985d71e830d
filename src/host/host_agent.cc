#include "host/host_agent.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "base/status.h"
#include "host/flow_packet.h"
#include "packet/fragmenter.h"
#include "packet/responses.h"

namespace shardnat::host {
namespace {

using packet::PacketView;
using tunnel::AttachedHeader;
using tunnel::MessageType;
using tunnel::Type;
using Drop = HostDrop;
namespace ipv4 = packet::ipv4;

constexpr Duration kHelloRetryInterval = 100ms;
constexpr size_t kMaxHelloCountPerInterval = 256;
// An idle host learns of a new map from the answer.
constexpr Duration kPeriodicHelloInterval = 1s;
// Each VM sends one in this many intervals, and so learns of its tenant's new timeouts.
constexpr size_t kHelloIntervalCountPerVm = 4;

// All fragments of a datagram have one hash.
uint64_t HashFlow(uint64_t seed, VmId vm, const PacketView& packet) {
  const uint64_t hash = MixBits(seed + ToNumber(vm)) + ToNumber(packet.flow_protocol);
  const uint64_t ports = packet.kind == packet::PacketKind::kFragment
                             ? 0
                             : packet.flow_source.port * 0x10000U + packet.flow_destination.port;
  return MixBits(MixBits(hash) ^ (ports << 32 | packet.flow_destination.address.value));
}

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
  const FlowEntry* entry = packet ? flows.FindEntry(packet->id) : nullptr;
  return entry != nullptr && entry->tcp.IsCopyObsolete(packet->segment);
}

}  // namespace

HostAgent::HostAgent(const HostConfig& config, const HostEnvironment& environment, Random random,
                     DatagramSender& sender, EventSink& events, VmPacketSink& vm_sink)
    : send_clock_offset_(environment.send_clock_offset),
      report_send_clock_offset_(environment.report_send_clock_offset),
      report_map_(environment.report_map),
      announces_attachments_(environment.announces_attachments),
      sends_socket_probes_(environment.sends_socket_probes),
      max_packet_age_(config.link.max_packet_age),
      tunnel_mtu_(config.link.underlay_mtu - tunnel::kMaxOverhead),
      random_(std::move(random)),
      flow_hash_seed_(random_()),
      sender_(sender),
      vm_sink_(vm_sink),
      attachments_(config, environment.listen, events),
      paths_(config, random_.Fork(), sender,
             [this](Bytes copy) { return IsCopyObsolete(flows_, copy); }),
      maps_(config.map_delay, environment.saved_map),
      slices_(maps_),
      flows_(environment.flow_memory.bytes ? environment.flow_memory : AllocateFlowMemory(),
             config.vm_limits.flow_count, MixBits(flow_hash_seed_)),
      scanner_(flows_, outages_, max_packet_age_, *this),
      importer_(flows_),
      stall_detector_(max_packet_age_) {}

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

bool HostAgent::HasAttachment(AttachmentKey attachment) const {
  const auto entry = attachments_.vms().find(GetVmId(attachment));
  return entry != attachments_.vms().end() && entry->second.GetKey() == attachment;
}

SliceId HostAgent::SelectNoticeSlice(const FlowEntry& entry) {
  if (entry.HasRedirect()) return entry.redirect;
  const wire::Attachment& vm = attachments_.vms().at(GetVmId(entry.id.attachment)).token;
  return slices_.GetHomeSlice(vm.tenant, vm.inside_address, GetRemote(entry.id.tuple).address);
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
  if (vm == nullptr || !sends_socket_probes_) return;
  counters_.Add(HostCounter::kSocketProbes);
  if (direction == packet::Direction::kOutbound) return SendAck(now, entry, probe);
  packet::ResponseBuffer buffer;
  vm_sink_.WritePacket(
      vm->token.vm,
      packet::BuildTcpSegment(GetRemote(entry.id.tuple),
                              {vm->token.inside_address, GetInsidePort(entry.id.tuple)},
                              probe.flags, probe.sequence, probe.ack, probe.window, buffer));
}

ExportedFlows HostAgent::ExportFlows(AttachmentKey attachment) {
  return host::ExportFlows(flows_, attachment, /*has_ended=*/!HasAttachment(attachment));
}

void HostAgent::StartImport(Time now, AttachmentKey attachment) {
  if (!HasAttachment(attachment)) importer_.StartImport(now, attachment);
}

void HostAgent::ImportFlows(Time now, AttachmentKey attachment, const ExportedFlows& flows) {
  importer_.ImportFlows(now, attachment, flows);
}

bool HostAgent::FinishImport(AttachmentKey attachment) {
  return importer_.FinishImport(attachment);
}

void HostAgent::ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets) {
  if (stall_detector_.IsInputStale(now)) {
    return drops_.Add(Drop::kStaleDevicePacket, packets.size());
  }
  AttachedVm* sender = attachments_.FindVm(vm);
  if (sender == nullptr || !sender->keys) return drops_.Add(Drop::kNotAttached, packets.size());
  for (const Bytes bytes : packets) {
    const PacketView packet = packet::ParsePacket(bytes);
    if (!packet.IsValid() || (packet.bytes.size() > tunnel_mtu_ && packet.HasDontFragment())) {
      RejectPacket(vm, packet);
      continue;
    }
    SendPacket(now, *sender, packet, (packet.bytes.size() + tunnel_mtu_ - 1) / tunnel_mtu_,
               [&](const auto& send) { packet::ForEachFragment(packet, tunnel_mtu_, send); });
  }
}

bool HostAgent::TryReceiveLargeFromVm(Time now, VmId vm, const packet::LargePacket& packet) {
  AttachedVm* sender = attachments_.FindVm(vm);
  if (stall_detector_.IsInputStale(now) || sender == nullptr || !sender->keys ||
      packet.view.GetHeadersSize() + packet.segment_size > tunnel_mtu_) {
    return false;
  }
  const auto split = [&](const auto& send) {
    // A segment is complete, and can get its MAC, once the next one is allocated.
    segment_.clear();
    packet::WriteSegments(packet, [&](size_t size) {
      if (!segment_.empty()) send(segment_);
      segment_.resize(size);
      return MutableBytes(segment_);
    });
    if (!segment_.empty()) send(segment_);
  };
  SendPacket(now, *sender, packet.view, packet.CountSegments(), split,
             tunnel::GetSequenceRange(packet.view));
  return true;
}

template <typename Splitter>
void HostAgent::SendPacket(Time now, AttachedVm& vm, const PacketView& packet, size_t segment_count,
                           Splitter split, std::optional<tunnel::SequenceRange> range) {
  if (packet.GetSourceAddress() != vm.token.inside_address) {
    return drops_.Add(Drop::kSpoofedSource, segment_count);
  }
  const uint64_t flow_hash = HashFlow(flow_hash_seed_, vm.token.vm, packet);
  const FlowVerdict verdict = TrackVmPacket(now, vm, packet, flow_hash, segment_count);
  if (verdict.action == FlowAction::kForward) {
    return SendToSlice(now, vm, packet, flow_hash, verdict, split, range);
  }
  if (verdict.action == FlowAction::kConsumeProbeAnswer) return;
  drops_.Add(verdict.action == FlowAction::kDropForRate ? Drop::kVmRateLimited : Drop::kVmFlowLimit,
             segment_count);
}

FlowVerdict HostAgent::TrackVmPacket(Time now, AttachedVm& vm, const PacketView& packet,
                                     uint64_t flow_hash, size_t segment_count) {
  constexpr auto kOutbound = packet::Direction::kOutbound;
  const auto admit = [&](bool is_first_packet) {
    return vm.limiter.AdmitPacket(now, is_first_packet, segment_count);
  };
  const bool is_fragment = packet.kind == packet::PacketKind::kFragment;
  const std::pair packet_id(flow_hash, packet.GetIpId());
  FlowVerdict verdict;
  if (const std::optional<FlowPacket> tracked = ReadFlowPacket(vm.GetKey(), packet, kOutbound)) {
    const auto send_time_ns = (now.time_since_epoch() + send_clock_offset_).count();
    verdict = flows_.TrackOutbound(
        *tracked, {ToCoarseTime(now), tunnel::ToConnectionCounter(send_time_ns)}, admit);
    if (tracked->segment.HasFlag(packet::tcp::kRst) && !verdict.has_entry) {
      importer_.RecordPacketWithoutEntry(*tracked, kOutbound);
    }
    if (is_fragment) {
      vm.fragmented_packet_id = packet_id;
      vm.fragmented_packet_verdict = verdict;
    }
    return verdict;
  }
  if (is_fragment) {
    if (vm.fragmented_packet_id == packet_id) verdict = vm.fragmented_packet_verdict;
  } else if (const FlowEntry* entry = flows_.FindEntry(GetFlowId(vm.GetKey(), packet, kOutbound))) {
    verdict.redirect = entry->redirect;
  }
  if (verdict.action == FlowAction::kForward && !admit(/*is_first_packet=*/false)) {
    verdict.action = FlowAction::kDropForRate;
  }
  return verdict;
}

template <typename Splitter>
void HostAgent::SendToSlice(Time now, const AttachedVm& vm, const PacketView& packet,
                            uint64_t flow_hash, const FlowVerdict& verdict, Splitter split,
                            std::optional<tunnel::SequenceRange> range) {
  const tunnel::AttachmentKeys& keys = vm.keys.value();
  AttachedHeader header = MakeHeader(now, keys);
  header.hop.slice = slices_.SelectSlice(vm.token.tenant, packet, verdict.redirect);
  tunnel::PacketMarks marks = verdict.marks;
  split([&](Bytes part) {
    // Of a large packet's segments, only the earliest are first data.
    if (marks.is_first_data && packet.kind == packet::PacketKind::kTcp) {
      const PacketView segment = packet::ParsePacket(part);
      marks.is_first_data =
          segment.kind != packet::PacketKind::kTcp ||
          segment.GetTcpSequence() - packet.GetTcpSequence() <= TcpConnection::kMaxFirstDataOffset;
    }
    header.SetMarks(marks);
    if (range) header.stamp.SetRange(*range);
    paths_.SendDatagram(now, flow_hash, Type::kOutbound, header, keys.tunnel_key, part);
    counters_.Add(HostCounter::kPacketsToRouters);
  });
}

void HostAgent::RejectPacket(VmId vm, const PacketView& packet) {
  if (packet.kind == packet::PacketKind::kMalformed) return drops_.Add(Drop::kMalformedPacket);
  if (!packet.IsValid()) return drops_.Add(Drop::kUnsupportedPacket);
  drops_.Add(Drop::kPacketTooBig);
  // The errors have no rate limit, because each returns only to the VM that caused it.
  packet::ResponseBuffer buffer;
  const Bytes error = packet::BuildIcmpError(packet, packet::IcmpError::kFragmentationNeeded,
                                             packet.GetDestinationAddress(), buffer, tunnel_mtu_);
  if (!error.empty()) vm_sink_.WritePacket(vm, error);
}

tunnel::CoarseTime HostAgent::ReadSendClock(Time now) const {
  return tunnel::ToCoarseTime((now.time_since_epoch() + send_clock_offset_).count());
}

void HostAgent::AdvanceSendClock(Time now, tunnel::CoarseTime reading) {
  const Duration lag(static_cast<int32_t>(reading - ReadSendClock(now)) *
                     (int64_t{1} << tunnel::kCoarseTimeShift));
  // A smaller lag is the drift between two clocks, which would add up.
  if (lag <= max_packet_age_ / 2) return;
  send_clock_offset_ += lag;
  report_send_clock_offset_(send_clock_offset_);
}

AttachedHeader HostAgent::MakeHeader(Time now, const tunnel::AttachmentKeys& keys) const {
  return {.attachment = keys.id,
          .stamp = {.send_time = ReadSendClock(now), .map_version = maps_.GetVersion()}};
}

void HostAgent::SendMessage(Time now, const AttachedVm* vm, MessageType type, Bytes message,
                            SliceId slice) {
  if (vm == nullptr || !vm->keys) return;
  AttachedHeader header = MakeHeader(now, *vm->keys);
  header.stamp.message_type = type;
  header.hop.slice = slice;
  // No router spreads kAnySlice over the shards there.
  if (slice == tunnel::kAnySlice && paths_.UsesBgpFabric()) {
    header.hop.slice = DrawSlice(maps_.map(), random_);
  }
  paths_.SendDatagram(now, random_(), Type::kHostMessage, header, vm->keys->tunnel_key,
                      BuildMessageBody(*vm, message));
}

void HostAgent::AnswerPathProbe(Time now, Endpoint sender, const AttachedVm& vm,
                                const AttachedHeader& probe, Bytes message) {
  const tunnel::AttachmentKeys& keys = *vm.FindKeys(probe.attachment);
  AttachedHeader header = MakeHeader(now, keys);
  header.hop.slice = probe.hop.slice;  // Selects the worker that has sent the probe.
  header.stamp.message_type = MessageType::kPathEcho;
  echoes_.AddDatagram(sender, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
    tunnel::AppendAttachedDatagram(Type::kHostMessage, header, keys.tunnel_key,
                                   BuildMessageBody(vm, message), buffer);
  });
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
  if (stall_detector_.IsInputStale(now)) return drops_.Add(Drop::kStalePacket, datagrams.size());
  for (const Datagram& datagram : datagrams) {
    tunnel::AddWaitTimeToAge(datagram);
    ReceiveDatagram(now, now - datagram.wait_time, datagram.source, datagram.bytes);
  }
}

void HostAgent::ReceiveDatagram(Time now, Time arrival_time, Endpoint source, Bytes datagram) {
  const auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  if (header && header->hop.type == Type::kEcho) {
    const auto echo = tunnel::ReadHeader<tunnel::Probe>(datagram);
    if (!echo || !paths_.HandleEcho(now, arrival_time, *echo))
      drops_.Add(Drop::kAuthenticationFailed);
    return;
  }
  if (!header || (header->hop.type != Type::kDelivery && header->hop.type != Type::kShardMessage)) {
    return drops_.Add(Drop::kMalformedDatagram);
  }
  const Bytes body = datagram.subspan(sizeof(AttachedHeader));
  AttachedVm* vm = attachments_.FindVm(header->attachment.vm);
  if (vm == nullptr) return drops_.Add(Drop::kNotAttached);
  const tunnel::AttachmentKeys* keys = vm->FindKeys(header->attachment);
  if (keys == nullptr) return drops_.Add(Drop::kWrongRecipient);
  if (!tunnel::IsAuthentic(*header, keys->tunnel_key, body)) {
    return drops_.Add(Drop::kAuthenticationFailed);
  }
  const Duration age = std::chrono::microseconds(header->hop.age_us);
  if (delivery_clocks_.RecordAndGetMinAge(arrival_time, header->stamp) + age >= max_packet_age_) {
    return drops_.Add(Drop::kStalePacket);
  }
  maps_.HandleOffer(now, header->stamp.map_version, random_);
  if (header->hop.type == Type::kDelivery) {
    DeliverPacket(now, source, *vm, body, header->hop.IsCopy());
  } else if (header->stamp.message_type == MessageType::kPathProbe) {
    AnswerPathProbe(now, source, *vm, *header, body);
  } else {
    HandleMessage(now, *vm, *header, body);
  }
}

void HostAgent::DeliverPacket(Time now, Endpoint source, AttachedVm& vm, Bytes bytes,
                              bool is_copy) {
  if (bytes.size() != ipv4::GetTotalSize(bytes)) return drops_.Add(Drop::kMalformedDatagram);
  if (ipv4::GetDestinationAddress(bytes) != vm.token.inside_address) {
    return drops_.Add(Drop::kWrongRecipient);
  }
  const PacketView packet = packet::ParsePacket(bytes);
  if (packet::IsIcmpError(packet, packet::IcmpError::kReachabilityQuery)) {
    return AnswerQuery(now, source, vm, packet);
  }
  constexpr auto kInbound = packet::Direction::kInbound;
  if (auto tracked =
          packet.IsValid() ? ReadFlowPacket(vm.GetKey(), packet, kInbound) : std::nullopt) {
    tracked->is_copy = is_copy && packet.kind != packet::PacketKind::kFragment;
    const FlowVerdict verdict = flows_.TrackInbound(now, *tracked);
    if (!verdict.has_entry) importer_.RecordPacketWithoutEntry(*tracked, kInbound);
    if (verdict.action == FlowAction::kConsumeProbeAnswer) return;
    if (verdict.action == FlowAction::kWithhold) {
      if (tracked->segment.IsEmpty()) duplicate_acks_.RecordWithheldAck(now, tracked->id);
      return counters_.Add(tracked->segment.IsEmpty() ? HostCounter::kAcksWithheld
                                                      : HostCounter::kCopiesWithheld);
    }
  }
  counters_.Add(HostCounter::kPacketsToVms);
  vm_sink_.WritePacket(vm.token.vm, bytes);
}

void HostAgent::AnswerQuery(Time now, Endpoint shard, AttachedVm& vm, const PacketView& query) {
  // The announcement of an expiry gets an answer only if that delays the expiry.
  const Duration idle_duration = packet::GetReachabilityDuration(query);
  const Duration delay = outages_.GetDelay(now - idle_duration);
  if (idle_duration > 0s && delay == 0s) return;
  if (!vm.keys) return drops_.Add(Drop::kNotAttached);
  packet::ResponseBuffer answer_buffer;
  const Bytes answer = packet::BuildReachabilityMessage(
      packet::IcmpError::kReachabilityAnswer,
      {TenantId{}, query.flow_protocol, query.flow_destination, query.flow_source},
      packet::GetQueryingSlice(query), answer_buffer, delay);
  const PacketView packet = packet::ParsePacket(answer);
  if (vm.limiter.AdmitAnswer(now)) {
    SendToSlice(now, vm, packet, HashFlow(flow_hash_seed_, vm.token.vm, packet), FlowVerdict(),
                [&](const auto& send) { send(answer); });
  }
  // It matters most when no router works, so it also goes directly.
  AttachedHeader header = MakeHeader(now, *vm.keys);
  header.hop.slice = packet::GetQueryingSlice(packet);
  echoes_.AddDatagram(shard, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
    tunnel::AppendAttachedDatagram(Type::kOutbound, header, vm.keys->tunnel_key, answer, buffer);
  });
}

void HostAgent::HandleRedirect(const AttachedVm& vm, const tunnel::Redirect& redirect) {
  counters_.Add(HostCounter::kRedirects);
  const SliceId home =
      slices_.GetHomeSlice(vm.token.tenant, vm.token.inside_address, redirect.remote_address);
  flows_.SetRedirect(
      {vm.GetKey(),
       MakeTuple(redirect.inside_port, {redirect.remote_address, redirect.remote_port}),
       static_cast<packet::Protocol>(redirect.protocol)},
      redirect.slice == home ? tunnel::kAnySlice : redirect.slice);
}

void HostAgent::HandleMessage(Time now, const AttachedVm& vm, const AttachedHeader& header,
                              Bytes message) {
  const MessageType type = header.stamp.message_type;
  if (type == MessageType::kAccepted || type == MessageType::kSuperseded) {
    if (message.size() == sizeof(tunnel::CoarseTime)) {
      AdvanceSendClock(now, LoadUnaligned<tunnel::CoarseTime>(message.data()));
    } else if (message.size() == sizeof(tunnel::FlowTimeouts)) {
      scanner_.SetTimeouts(vm.GetKey(), LoadUnaligned<tunnel::FlowTimeouts>(message.data()));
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
      announcer_.HandleAck(vm.token.vm, LoadUnaligned<SliceId>(message.data()));
    }
  } else if (type == MessageType::kMapChunk) {
    if (maps_.HandleChunk(message)) report_map_(maps_.map());
  } else if (type == MessageType::kRedirect && message.size() == sizeof(tunnel::Redirect)) {
    HandleRedirect(vm, LoadUnaligned<tunnel::Redirect>(message.data()));
  } else if (type == MessageType::kCloseAcks && message.size() % sizeof(tunnel::CloseNotice) == 0) {
    for (size_t offset = 0; offset < message.size(); offset += sizeof(tunnel::CloseNotice)) {
      scanner_.HandleAck(vm.GetKey(), LoadUnaligned<tunnel::CloseNotice>(&message[offset]));
    }
  } else {
    drops_.Add(Drop::kMalformedDatagram);
  }
}

void HostAgent::SendAck(Time now, const FlowEntry& entry, const TcpSegment& ack) {
  AttachedVm* vm = attachments_.FindVm(GetVmId(entry.id.attachment));
  if (vm == nullptr || !vm->keys || vm->GetKey() != entry.id.attachment ||
      !vm->limiter.AdmitPacket(now, /*is_first_packet=*/false, /*segment_count=*/1)) {
    return;
  }
  packet::ResponseBuffer buffer;
  const Bytes bytes = packet::BuildTcpSegment(
      {vm->token.inside_address, GetInsidePort(entry.id.tuple)}, GetRemote(entry.id.tuple),
      ack.flags, ack.sequence, ack.ack, ack.window, buffer);
  const PacketView packet = packet::ParsePacket(bytes);
  SendToSlice(now, *vm, packet, HashFlow(flow_hash_seed_, vm->token.vm, packet),
              {.redirect = entry.redirect}, [&](const auto& send) { send(bytes); });
}

Time HostAgent::Poll(Time now, InputState input_state) {
  if (std::exchange(checked_map_version_, maps_.GetVersion()) != maps_.GetVersion()) {
    flows_.EraseRedirects([&](SliceId slice) { return maps_.map()->FindSlice(slice) == nullptr; });
  }
  importer_.ExpireImports(now);
  if (now >= next_hello_time_) SendHellos(now);
  if (const std::optional<std::string> request = maps_.TakeRequest(now)) {
    SendMessage(now, attachments_.FindNextVmWithKeys(last_periodic_vm_), MessageType::kMapRequest,
                AsBytes(*request));
  }
  const Time announcement_time = announcer_.Poll(now, maps_.map(), [&](VmId vm, SliceId slice) {
    SendMessage(now, attachments_.FindVm(vm), MessageType::kAnnouncement, {}, slice);
  });
  echoes_.Flush(sender_);
  const Time scan_time = scanner_.Poll(now);
  const Time ack_time = duplicate_acks_.Poll(now, std::bind_front(&HostAgent::SendAck, this, now));
  const Time probe_time = paths_.Poll(now);
  if (!paths_.HasHealthyRouter()) outages_.RecordOutage(now);
  if (stall_detector_.RecordPoll(now, input_state)) return now;
  return std::min({probe_time, ack_time, scan_time, announcement_time, next_hello_time_,
                   maps_.GetDeadline(), now + max_packet_age_ / 4});
}

HostStatus HostAgent::GetStatus() const {
  // A host without a usable attachment has no key with which to ask for the map.
  HostStatus status{
      .is_ready = maps_.map() != nullptr || attachments_.FindNextVmWithKeys({}) == nullptr,
      .map_version = maps_.GetVersion(),
      .flow_count = flows_.table().header().entry_count,
      .cached_flow_count = flows_.table().header().redirect_count,
      .links = paths_.GetStatus()};
  for (const auto& [id, vm] : attachments_.vms()) {
    status.vms.push_back({vm.token, vm.state});
    status.is_ready &=
        vm.state == AttachmentState::kAccepted || vm.state == AttachmentState::kRejected;
  }
  counters_.AddTo(status.counters);
  drops_.AddTo(status.drops);
  return status;
}

}  // namespace shardnat::host
