#pragma once

// The fast path of a shard. This one header runs as the XDP program, in a worker for the packets
// that bypass that program, and in the simulator. It translates the plain TCP, UDP and echo packets
// of committed sessions, and decides which other packets a worker gets.

#include "fastpath/copy_rules.h"
#include "fastpath/ip_id.h"
#include "fastpath/table_reader.h"
#include "fastpath/token_bucket.h"
#include "fastpath/verdict.h"

namespace shardnat::fastpath {

// Processes one packet. `Memory` is as for TableReader, and also has `GetCpuIndex()`, and
// `GetTokenBucket(Account)`, which returns a uint64_t* to a value that starts as 0, or null. The
// next call can invalidate it.
template <typename Memory>
class Translator {
 public:
  // `now_ns` is on CLOCK_BOOTTIME. The result is written to `verdict`, which must be new.
  Translator(Memory& memory, ShardEntry& shard, uint64_t now_ns, Verdict& verdict)
      : memory_(memory),
        shard_(shard),
        tables_(memory, shard),
        now_ns_(now_ns),
        verdict_(verdict) {}

  // Takes the untrusted payload of a datagram for a tunnel port.
  void ProcessDatagram(uint8_t* datagram, const uint8_t* end) {
    if (!tunnel::IsTunnelDatagram(datagram, end)) {
      verdict_.outcome = Counter::kPassedToKernel;  // The control links share the port.
      return;
    }
    if (datagram + sizeof(tunnel::HopHeader) > end) return;
    const auto hop = LoadUnaligned<tunnel::HopHeader>(datagram);
    if (!hop.HasKnownFormat()) return;
    if (hop.type == tunnel::Type::kProbe) {
      verdict_.is_probe = true;
      return;
    }
    verdict_.hop = hop;
    verdict_.outcome = RouteDatagram(hop, datagram, end);
  }

  // Takes an untrusted IPv4 packet that has arrived outside the tunnel.
  void ProcessPlainPacket(uint8_t* ip_header, const uint8_t* end) {
    verdict_.outcome = Counter::kPassedToKernel;
    if (ip_header + packet::ipv4::kMinHeaderSize > end) return;
    slice_id_ = tables_.FindSlice({Load32(ip_header + packet::ipv4::kDestinationOffset)});
    if (slice_id_ != tunnel::kAnySlice) verdict_.outcome = ProcessInbound(ip_header, end);
  }

 private:
  using Protocol = packet::Protocol;

  Counter RouteDatagram(const tunnel::HopHeader& hop, uint8_t* datagram, const uint8_t* end) {
    if (uint64_t{hop.age_us} * 1000 > shard_.settings.max_packet_age_ns)
      return Counter::kStaleDatagram;
    slice_id_ = hop.slice;
    if (hop.type == tunnel::Type::kOutbound) return ProcessOutbound(datagram, end);
    verdict_.delivery.hop.age_us = hop.age_us;
    verdict_.delivery.hop.flags = hop.flags & tunnel::HopHeader::kCopyFlag;
    if (hop.type == tunnel::Type::kInbound) return ProcessInbound(datagram + sizeof(hop), end);
    if (hop.type >= tunnel::Type::kProbe) return Counter::kMalformedDatagram;
    const Sender sender = IdentifySender(hop.type, datagram, end);
    // XDP can compute the outer checksum only around a whole packet without options.
    if (hop.type != tunnel::Type::kDelivery ||
        SummarizePacket(datagram + sizeof(tunnel::AttachedHeader), end, Direction::kInbound)
                .shape != PacketShape::kTranslatable) {
      return PassToWorker(sender);
    }
    SelectWorker();
    verdict_.sender = sender;
    verdict_.is_relayed = true;
    return Counter::kUnauthenticDatagram;
  }

  Counter ProcessOutbound(uint8_t* datagram, const uint8_t* end) {
    uint8_t* ip_header = datagram + sizeof(tunnel::AttachedHeader);
    if (ip_header + packet::ipv4::kMinHeaderSize > end) return Counter::kMalformedDatagram;
    // An outbound packet needs no delivery header, and the stack of a BPF program is small.
    tunnel::AttachedHeader& header = verdict_.delivery;
    header = LoadUnaligned<tunnel::AttachedHeader>(datagram);
    const TenantId tenant = header.attachment.tenant;
    packet_ = SummarizePacket(ip_header, end, Direction::kOutbound);
    slice_ = tables_.ReadSlice(slice_id_, now_ns_);
    if (packet_.shape == PacketShape::kTranslatable) {
      tables_.FindSession(
          SessionQuery::ForFlow(slice_.table,
                                {tenant, packet_.protocol, packet_.source, packet_.destination}),
          match_);
    }

    // Any other attachment may be a move, a superseded host or another VM. The worker decides.
    const bool is_known_sender =
        match_.vm != nullptr && match_.location.attachment == header.attachment;
    if (!is_known_sender && !DeriveKey(header.attachment, ip_header, match_.location.key)) {
      return Counter::kUnauthenticDatagram;
    }
    if (header.stamp.type != tunnel::Type::kOutbound ||
        !tunnel::IsPacketAuthentic(match_.location.key, header, ip_header, end)) {
      return Counter::kUnauthenticDatagram;
    }
    if (IsUnusableCopy(header, ip_header, end)) return Counter::kUnusableCopy;
    if (!is_known_sender) {
      return IsFirstPacket(ip_header, end, header.stamp.map_version) ? TakeCredit(tenant)
                                                                     : PassToWorker(tenant);
    }
    if (!RecordSendTime(header.stamp.send_time)) return Counter::kStaleDatagram;
    if (HasOtherNumber(header)) {
      const bool is_new_flow = header.GetMarks().is_previous_closed && !verdict_.hop.IsCopy();
      return is_new_flow ? TakeCredit(tenant) : PassToWorker(tenant);
    }
    if (HasOtherFlowTag(header) || !TryTranslate<Direction::kOutbound>(ip_header, end))
      return PassToWorker(tenant);
    if ((Load16(ip_header + packet::ipv4::kFragmentFieldOffset) & packet::ipv4::kDontFragment) ==
        0) {
      packet::ReplaceIpId(ip_header,
                          AllocateIpId(shard_, match_.binding.public_address,
                                       match_.binding.remote_address, slice_.ip_id_parity));
    }
    if (uint8_t* tcp_header = ip_header + kTransportOffset;
        verdict_.hop.IsCopy() && HasFirstData(header, ip_header, end) &&
        packet_.protocol == Protocol::kTcp && tcp_header + packet::tcp::kMinHeaderSize <= end) {
      verdict_.packet_size = RemovePayloadAndFin(ip_header, tcp_header, end);
    }
    return Counter::kOutboundTranslated;
  }

  Counter ProcessInbound(uint8_t* ip_header, const uint8_t* end) {
    packet_ = SummarizePacket(ip_header, end, Direction::kInbound);
    if (packet_.shape == PacketShape::kUnsupported) return Counter::kUnsupportedPacket;
    if (packet_.shape == PacketShape::kUnknownFlow) {
      return PassToWorker(IdentifySource(TrafficClass::kUnknownReply, ip_header, end));
    }
    slice_ = tables_.ReadSlice(slice_id_, now_ns_);
    tables_.FindSession(
        SessionQuery::ForReply(slice_.table, packet_.protocol, packet_.source, packet_.destination),
        match_);
    if (match_.session == nullptr) {
      if (slice_.has_lease && slice_.is_complete && tables_.IsCurrent(slice_id_, slice_)) {
        return Counter::kUnsolicitedPacket;
      }
      return PassToWorker(IdentifySource(TrafficClass::kUnmatchedReply, ip_header, end));
    }
    if (packet_.shape != PacketShape::kTranslatable || match_.vm == nullptr ||
        packet_.size > shard_.settings.tunnel_mtu ||
        !TryTranslate<Direction::kInbound>(ip_header, end)) {
      return PassToWorker(match_.binding.tenant);
    }
    // The store is rare, so the CPUs keep sharing the entry's cache line.
    bool& has_delivery = match_.vm->has_delivery;
    if (!tunnel::LoadShared(has_delivery)) tunnel::StoreShared(has_delivery, true);
    WriteDeliveryHeader(ip_header, end);
    const uint64_t relay = tunnel::LoadShared(match_.vm->relay);
    verdict_.delivery_destination =
        relay != 0 ? UnpackEndpoint(relay) : match_.location.attachment.GetHostEndpoint();
    return Counter::kInboundTranslated;
  }

  // The worker applies the same rules to the outbound packets that it gets.
  bool IsUnusableCopy(const tunnel::AttachedHeader& header, const uint8_t* ip_header,
                      const uint8_t* end) const {
    if (!verdict_.hop.IsCopy() || packet_.shape != PacketShape::kTranslatable) return false;
    if (packet_.protocol == Protocol::kTcp) {
      const uint8_t* flags = ip_header + kTransportOffset + packet::tcp::kFlagsOffset;
      return flags + 1 > end || !CanTranslateSegmentCopy(*flags);
    }
    const uint64_t age_ns = std::min(uint64_t{verdict_.hop.age_us} * 1000, now_ns_);
    return match_.session != nullptr &&
           !CanTranslateDatagramCopy({now_ns_ - age_ns, header.GetMarks().is_answered},
                                     {tables_.GetCommitTimeNs(slice_id_, *match_.session),
                                      MayFollowReply(match_.connection_number)},
                                     shard_.settings.max_packet_age_ns);
  }

  // The owner commits a higher number first, or a late notice could end the packet's connection.
  bool HasOtherNumber(const tunnel::AttachedHeader& header) const {
    const tunnel::ConnectionNumber number = header.GetConnectionNumber();
    return number.IsSet() && match_.session != nullptr && number != match_.connection_number;
  }

  // This replica may be deposed, and the packet's flow may have another endpoint.
  bool HasOtherFlowTag(const tunnel::AttachedHeader& header) const {
    if (header.GetConnectionNumber().IsSet()) return false;
    return header.GetFlowTag() != match_.connection_number.counter_low;
  }

  // A datagram that misses the table may instead belong to a session that only the worker can find.
  // The worker takes the credit for such a packet, and for any other that opens a session.
  bool IsFirstPacket(const uint8_t* ip_header, const uint8_t* end, MapVersion map_version) const {
    namespace tcp = packet::tcp;
    if (match_.session != nullptr || packet_.shape != PacketShape::kTranslatable ||
        verdict_.hop.IsCopy()) {
      return false;
    }
    if (packet_.protocol != Protocol::kTcp) {
      return slice_.has_lease && slice_.is_complete && tables_.IsSoleHolder(slice_id_, map_version);
    }
    const uint8_t* flags = ip_header + kTransportOffset + tcp::kFlagsOffset;
    return flags + 1 <= end &&
           (*flags & (tcp::kSyn | tcp::kAck | tcp::kRst | tcp::kFin)) == tcp::kSyn;
  }

  Counter TakeCredit(TenantId tenant) {
    SelectWorker();
    verdict_.sender = {TrafficClass::kTenantPacket, ToNumber(tenant)};
    auto* entry = memory_.template GetEntry<AdmissionEntry>(verdict_.worker_index);
    // The queue of a process that has ended is never read, and the next process reads the tally.
    const bool has_exited = (tunnel::LoadShared(shard_.exit_marker[0]) & kProcessExitFlag) != 0;
    verdict_.has_credit = entry != nullptr && !has_exited && entry->credits.TryTakeCredit(tenant);
    return verdict_.has_credit ? Counter::kPassedToWorker : Counter::kRefusedWithoutCredit;
  }

  bool DeriveKey(const tunnel::AttachmentId& attachment, const uint8_t* ip_header,
                 tunnel::MacKey& key) const {
    tunnel::ClusterKey cluster_key;
    if (!tunnel::FindKey(shard_.keys, attachment.key_id, cluster_key)) return false;
    key = tunnel::DeriveAttachmentKey(cluster_key.attachment_key, attachment,
                                      {Load32(ip_header + packet::ipv4::kSourceOffset)});
    return true;
  }

  // Returns false if the datagram is certainly above the maximum age. See tunnel::PeerClock.
  bool RecordSendTime(CoarseTime send_time) {
    const uint64_t latest = tunnel::LoadShared(match_.vm->latest_send_time);
    const auto advance = static_cast<int32_t>(send_time - static_cast<CoarseTime>(latest));
    const CoarseTime now = tunnel::ToCoarseTime(now_ns_);
    if (latest >> 32 != match_.location_version || advance > 0) {
      tunnel::StoreShared(match_.vm->first_arrival_time, now);
      tunnel::StoreShared(match_.vm->latest_send_time,
                          uint64_t{match_.location_version} << 32 | send_time);
      return true;
    }
    // Slightly negative if another CPU has read its clock later.
    const auto elapsed =
        static_cast<int32_t>(now - tunnel::LoadShared(match_.vm->first_arrival_time));
    return int64_t{elapsed > 0 ? elapsed : 0} - advance <=
           tunnel::ToCoarseTime(shard_.settings.max_packet_age_ns) + 2;
  }

  // Returns false, with the packet unchanged, if only the worker may translate it.
  template <Direction kDirection>
  bool TryTranslate(uint8_t* ip_header, const uint8_t* end) {
    if (!slice_.has_lease || match_.binding.mode == SessionMode::kPassToWorker) return false;
    SelectWorker();
    uint8_t* transport = ip_header + kTransportOffset;
    if (packet_.protocol == Protocol::kTcp) {
      if (transport + packet::tcp::kMinHeaderSize > end) return false;
      if ((transport[packet::tcp::kFlagsOffset] & packet::tcp::kSyn) != 0 &&
          (kDirection == Direction::kOutbound || !TryClampSynAck(transport, end))) {
        return false;
      }
      RewriteHeaders<kDirection>(ip_header, Protocol::kTcp, packet::tcp::kMinHeaderSize);
    } else {
      if (transport + packet::udp::kHeaderSize > end) return false;
      static_assert(packet::icmp::kHeaderSize == packet::udp::kHeaderSize);
      // The verifier needs constant offsets, and so a constant protocol.
      if (packet_.protocol == Protocol::kUdp) {
        RewriteHeaders<kDirection>(ip_header, Protocol::kUdp, packet::udp::kHeaderSize);
      } else {
        RewriteHeaders<kDirection>(ip_header, Protocol::kIcmp, packet::icmp::kHeaderSize);
      }
    }
    tunnel::StoreShared(match_.session->last_packet_time, tunnel::ToCoarseTime(now_ns_));
    tables_.RecordPacket(slice_id_, tunnel::ToCoarseTime(now_ns_));
    match_.vm->GetTraffic(memory_.GetCpuIndex())
        .CountPacket(kDirection, packet_.size, verdict_.hop.IsCopy());
    verdict_.packet_size = packet_.size;
    verdict_.sender = {TrafficClass::kTenantPacket, ToNumber(match_.binding.tenant)};
    return true;
  }

  // Only with the MSS as its first option, as all common stacks send it.
  bool TryClampSynAck(uint8_t* tcp_header, const uint8_t* end) const {
    namespace tcp = packet::tcp;
    if ((tcp_header[tcp::kFlagsOffset] & tcp::kAck) == 0) return false;
    if (tcp::GetHeaderSize(tcp_header) == tcp::kMinHeaderSize) return true;
    const uint8_t* option = tcp_header + tcp::kMinHeaderSize;
    if (option + packet::kMssOptionSize > end || option[0] != packet::kMssOption ||
        option[1] != packet::kMssOptionSize) {
      return false;
    }
    packet::ClampMssOption(tcp_header, tcp::kMinHeaderSize,
                           shard_.settings.tunnel_mtu - kTransportOffset - tcp::kMinHeaderSize);
    return true;
  }

  template <Direction kDirection>
  void RewriteHeaders(uint8_t* ip_header, Protocol protocol, size_t transport_header_size) const {
    constexpr bool kIsOutbound = kDirection == Direction::kOutbound;
    const nat::SessionHeader& binding = match_.binding;
    packet::DecrementTtl(
        ip_header, packet::ReplaceEndpoint(
                       ip_header, protocol, ip_header + kTransportOffset, transport_header_size,
                       kIsOutbound ? packet::kSourceOffsets : packet::kDestinationOffsets,
                       kIsOutbound ? binding.GetPublicEndpoint() : binding.GetInsideEndpoint()));
  }

  void WriteDeliveryHeader(const uint8_t* ip_header, const uint8_t* end) {
    tunnel::AttachedHeader& header = verdict_.delivery;
    header.hop.SetType(tunnel::Type::kDelivery);
    header.hop.slice = slice_id_;
    header.attachment = match_.location.attachment;
    header.stamp = MakeStamp(shard_, now_ns_);
    header.mac = tunnel::ComputePacketMac(match_.location.key, header.stamp, ip_header, end);
  }

  void SelectWorker() {
    verdict_.worker_index = uint32_t{ToNumber(slice_id_)} % shard_.settings.worker_count;
  }

  Counter PassToWorker(TenantId tenant) {
    return PassToWorker({TrafficClass::kTenantPacket, ToNumber(tenant)});
  }
  Counter PassToWorker(Sender sender) {
    SelectWorker();
    verdict_.sender = sender;
    const bool is_admitted =
        sender.IsVerified() ? TryTakeTokens(sender.GetAccount(), 1, shard_.settings.worker_burst_ns)
                            : TryTakeSharedToken(sender);
    return is_admitted ? Counter::kPassedToWorker : Counter::kWorkerRateLimit;
  }
  // A sender's rate and burst shrink with the free part of its class's bucket. So senders with
  // excess demand get equal rates, at most half of the class's, and leave tokens for every other.
  bool TryTakeSharedToken(Sender sender) {
    const Account class_account = sender.GetClassAccount(verdict_.worker_index);
    const uint64_t* class_bucket = memory_.GetTokenBucket(class_account);
    const uint64_t burst_ns = shard_.settings.worker_burst_ns;
    const uint64_t free_ns =
        class_bucket == nullptr ? burst_ns : GetFreeTimeNs(*class_bucket, now_ns_, burst_ns);
    return free_ns >= shard_.settings.worker_packet_interval_ns &&
           TryTakeTokens(sender.GetAccount(), std::max<uint64_t>(2, burst_ns / free_ns),
                         std::min(burst_ns, 2 * free_ns)) &&
           TryTakeTokens(class_account, 1, burst_ns);
  }
  bool TryTakeTokens(Account account, uint64_t token_count, uint64_t burst_ns) {
    uint64_t* bucket = memory_.GetTokenBucket(account);
    return bucket == nullptr ||
           TryTakeToken(*bucket, now_ns_, token_count * shard_.settings.worker_packet_interval_ns,
                        burst_ns);
  }

  Memory& memory_;
  ShardEntry& shard_;
  const TableReader<Memory> tables_;
  const uint64_t now_ns_;
  Verdict& verdict_;
  SliceId slice_id_{};
  SliceState slice_;
  PacketSummary packet_;
  SessionMatch match_;
};

}  // namespace shardnat::fastpath
