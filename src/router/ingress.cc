#include "router/ingress.h"

#include <functional>

#include "wire/frame_builder.h"
#include "wire/segment_frames.h"

namespace shardnat::router {
namespace {

namespace ipv4 = packet::ipv4;

using wire::Frame;
using wire::FrameType;

// Fewer VMs stay in the CPU cache anyway.
constexpr size_t kMinVmCountForPrefetch = 256;

// A cheap guess for two kOutbound frames: equal sizes, addresses and ports.
bool MayBeSegmentsOfOneStream(const Frame& first, const Frame& second) {
  constexpr size_t kEndpointsSize = 12;
  const Bytes packet = first.GetPayload<wire::OutboundHeader>();
  const Bytes next_packet = second.GetPayload<wire::OutboundHeader>();
  return packet.size() == next_packet.size() && packet.size() >= PayloadStore::kMinPacketSize &&
         ipv4::GetProtocol(packet) == packet::Protocol::kTcp &&
         std::memcmp(&packet[ipv4::kSourceOffset], &next_packet[ipv4::kSourceOffset],
                     kEndpointsSize) == 0;
}

}  // namespace

void Ingress::ForwardBatch(Time now) {
  ProcessBatch(now);
  if (is_merging_) FinishMerging(now);
}

void Ingress::ProcessBatch(Time now) {
  const std::span<const BatchEntry> batch(batch_.data(), std::exchange(batch_size_, 0));
  if (tables_.directory.GetLocalVmCount() >= kMinVmCountForPrefetch) PrefetchVms(batch);
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto& [frame, host, is_from_upstream] = batch[index];
    if (host != nullptr) {
      const bool starts_run = index + 1 < batch.size() && batch[index + 1].host == host &&
                              MayBeSegmentsOfOneStream(frame, batch[index + 1].frame);
      ForwardFromHost(now, *host, frame, starts_run);
    } else if (is_from_upstream) {
      ForwardFromUpstream(now, frame);
    } else {
      forwarder_.ForwardFrame(now, frame);
    }
  }
}

void Ingress::PrefetchVms(std::span<const BatchEntry> batch) const {
  for (const BatchEntry& entry : batch) {
    if (entry.host != nullptr) {
      tables_.directory.PrefetchLocalVm(entry.frame.GetHeader<wire::OutboundHeader>().vm);
    } else if (entry.frame.type == FrameType::kDelivery) {
      tables_.directory.PrefetchLocalVm(entry.frame.GetHeader<wire::DeliveryHeader>().vm);
    }
  }
  for (const BatchEntry& entry : batch) {
    if (entry.frame.type != FrameType::kDelivery) continue;
    const LocalVm* vm =
        tables_.directory.FindLocalVm(entry.frame.GetHeader<wire::DeliveryHeader>().vm);
    if (vm != nullptr) vm->host->PrefetchState();
  }
}

void Ingress::ForwardFromHost(Time now, const wire::Link& host, const Frame& frame,
                              bool starts_run) {
  auto header = frame.GetHeader<wire::OutboundHeader>();
  if (const auto reason = CheckOutbound(host, header, frame.GetPayload<wire::OutboundHeader>())) {
    return drops_.Add(*reason);
  }
  header.ingress = self_;
  frame.SetHeader(header);
  if ((starts_run || is_merging_) && TryMergeOutbound(now, frame, starts_run)) return;
  forwarder_.ForwardFrame(now, frame);
}

std::optional<RouterDrop> Ingress::CheckOutbound(const wire::Link& host,
                                                 const wire::OutboundHeader& header, Bytes packet) {
  // The last bytes of a truncated packet would be taken for a stub's ticket.
  if (packet::IsStub(packet)) return RouterDrop::kTruncatedPacket;
  const LocalVm* vm = tables_.directory.FindLocalVm(header.vm);
  if (vm == nullptr || vm->host != &host) return RouterDrop::kNotAttached;
  if (header.tenant != vm->tenant || ipv4::GetSourceAddress(packet) != vm->inside_address) {
    return RouterDrop::kSpoofedSource;
  }
  if (tables_.destination_filter.IsBlocked(ipv4::GetDestinationAddress(packet))) {
    return RouterDrop::kBlockedDestination;
  }
  return shedder_.CheckOutbound(header, packet);
}

void Ingress::ForwardFromUpstream(Time now, const Frame& frame) {
  const Bytes packet = frame.GetPayload<wire::InboundHeader>();
  if (packet::IsStub(packet)) return drops_.Add(RouterDrop::kTruncatedPacket);
  if (!ShedInbound(packet)) forwarder_.ForwardFrame(now, frame);
}

bool Ingress::TryMergeOutbound(Time now, const Frame& frame, bool starts_run) {
  constexpr size_t kHeaderSize = wire::OutboundHeader::kWireSize;
  if (is_merging_ && std::memcmp(&merged_header_, frame.body.data(), kHeaderSize) != 0) {
    FinishMerging(now);
  }
  if (!is_merging_) {
    if (!starts_run || !forwarder_.HasLargePacketUplink()) return false;
    is_merging_ = true;
    merged_header_ = frame.GetHeader<wire::OutboundHeader>();
  }
  Time& first_arrival_time = merged_header_.history.first_arrival_time;
  first_arrival_time = std::min(first_arrival_time, frame.history.first_arrival_time);
  coalescer_.AddPacket(frame.GetPayload<wire::OutboundHeader>(),
                       std::bind_front(&Ingress::ForwardMergedPacket, this, now));
  return true;
}

void Ingress::FinishMerging(Time now) {
  is_merging_ = false;
  coalescer_.Flush(std::bind_front(&Ingress::ForwardMergedPacket, this, now));
}

void Ingress::ForwardMergedPacket(Time now, Bytes bytes, const packet::Offload& offload) {
  const std::optional<packet::LargePacket> packet = packet::ParseLargePacket(bytes, offload);
  if (!packet) {
    return forwarder_.ForwardFrame(now, wire::BuildFrame(merged_header_, bytes, frame_body_));
  }
  if (forwarder_.TryForwardLargeOutbound(now, merged_header_, *packet)) return;
  wire::ForEachSegmentFrame(merged_header_, *packet,
                            [&](const Frame& frame) { forwarder_.ForwardFrame(now, frame); });
}

}  // namespace shardnat::router
