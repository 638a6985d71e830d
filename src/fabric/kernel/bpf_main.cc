// The XDP program of a router: the forwarder, and the Ethernet frames around its packets.

#include "bpf/interfaces.h"
#include "bpf/worker_queue_writer.h"
#include "fabric/account.h"
#include "fabric/forwarder.h"
#include "fabric/incoming_paths.h"
#include "fabric/kernel/listener.h"

namespace fabric = shardnat::fabric;

SHARDNAT_BPF_ARRAY(router, fabric::RouterEntry);
SHARDNAT_BPF_ARRAY(cpus, fabric::CpuEntry);
SHARDNAT_BPF_ARRAY(chunks, fabric::CopyChunk);
SHARDNAT_BPF_ARRAY(listener, fabric::Listener);
SHARDNAT_BPF_MAP(next_hops, BPF_MAP_TYPE_HASH, sizeof(shardnat::Ipv4Address),
                 sizeof(shardnat::bpf::NextHop), 0);
SHARDNAT_BPF_WORKER_QUEUES(worker_queues);
SHARDNAT_BPF_ARRAY(queue_shares, shardnat::bpf::QueueShares);

namespace shardnat::fabric {
namespace {

using bpf::kDatagramOffset;
using bpf::kIpOffset;
using bpf::kUdpOffset;

constexpr int64_t kBodyOffset = kDatagramOffset + sizeof(tunnel::HopHeader);

// Carries out the verdict on one frame.
class FrameProcessor {
 public:
  FrameProcessor(xdp_md* context, RouterEntry& router_entry, const Listener& listener_entry)
      : frame_(context), router_(router_entry), listener_(listener_entry) {}

  // Returns the XDP action.
  int ProcessFrame(CpuEntry& cpu, uint32_t cpu_index) {
    if (now_ns_ >= tunnel::LoadShared(router_.forwarding_end_ns) ||
        !bpf::IsIpv4(frame_.GetBegin(), frame_.GetEnd())) {
      return XDP_PASS;
    }
    FindRoute();
    int action = verdict_.outcome == Outcome::kPassedToKernel ? XDP_PASS : XDP_DROP;
    if (verdict_.is_probe) {
      action = AnswerProbe();
    } else {
      if (verdict_.outcome == Outcome::kForwarded) action = ForwardFrame(cpu, cpu_index);
      if (verdict_.outcome == Outcome::kPassedToWorker) QueueFrame();
    }
    CountOutcome(cpu, verdict_.outcome);
    return action;
  }

  // For the SendRecorder.
  static CopyChunk* GetChunk(uint32_t index) { return bpf::FindValue<CopyChunk>(&chunks, index); }
  bool CopyBody(uint64_t size, uint8_t* destination) const {
    return frame_.CopyBytes<CopyChunk::kMaxXdpBodySize>(kBodyOffset, size, destination);
  }

 private:
  void FindRoute() {
    const uint8_t* begin = frame_.GetBegin();
    const uint8_t* end = frame_.GetEnd();
    RouteFinder finder(router_, verdict_);
    Endpoint destination;
    is_datagram_ = bpf::ReadUdpEndpoints(begin, end, source_, destination) &&
                   destination == listener_.endpoint;
    if (!is_datagram_) return finder.RoutePlainPacket(begin + kIpOffset, end);
    if (bpf::IsFrameFromUplink()) {
      verdict_.outcome = Outcome::kDatagramFromUplink;
      return;
    }
    const uint64_t udp_size = Load16(begin + kUdpOffset + packet::udp::kLengthOffset);
    finder.RouteDatagram(source_, begin + kDatagramOffset, udp_size - packet::udp::kHeaderSize,
                         end);
  }

  int AnswerProbe() {
    uint8_t* begin = frame_.GetBegin();
    verdict_.outcome =
        fabric::AnswerProbe(router_, now_ns_, begin + kDatagramOffset, frame_.GetEnd());
    if (verdict_.outcome != Outcome::kProbeAnswered) return XDP_DROP;
    return bpf::ReturnToSender(frame_.GetBegin(), frame_.GetEnd(), source_, listener_.endpoint,
                               sizeof(tunnel::Probe));
  }

  int ForwardFrame(CpuEntry& cpu, uint32_t cpu_index) {
    const auto* next_hop = bpf::FindUsableNextHop(&next_hops, verdict_.route.address, frame_);
    // The worker's socket can resolve the neighbor, and needs no room in front of the packet.
    if (next_hop == nullptr || (!is_datagram_ && !frame_.MoveBegin(kIpOffset - kBodyOffset))) {
      verdict_.outcome = Outcome::kPassedToWorker;
      return XDP_DROP;
    }
    SendRecorder(*this, router_, cpu, cpu_index).RecordDatagram(now_ns_, verdict_);
    // If the queue is full, the worker is about to wake anyway.
    if (verdict_.wakes_worker)
      bpf::TryQueueEvent({&worker_queues, &queue_shares}, 0, now_ns_, WakeupEvent());
    uint8_t* begin = frame_.GetBegin();
    if (begin + kBodyOffset > frame_.GetEnd()) return XDP_ABORTED;
    if (is_datagram_) {
      CountIncomingDatagram(router_, LoadUnaligned<tunnel::HopHeader>(begin + kDatagramOffset));
    }
    bpf::WriteUdpHeaders(begin, {listener_.endpoint.address, verdict_.source_port},
                         {verdict_.route.address, verdict_.route.port},
                         sizeof(tunnel::HopHeader) + verdict_.body_size);
    StoreUnaligned(begin + kDatagramOffset, verdict_.hop);
    return bpf::SendOnInterface(frame_, *next_hop);
  }

  void QueueFrame() {
    const Account account = IdentifyAccount(
        verdict_.hop.type, frame_.GetBegin() + (is_datagram_ ? kBodyOffset : kIpOffset),
        frame_.GetEnd());
    const bpf::RecordHeader header{
        .arrival_time_ns = now_ns_,
        .source_address = source_.address,
        .source_port = source_.port,
        .type = is_datagram_ ? bpf::RecordType::kDatagram : bpf::RecordType::kPlainPacket,
        .account = {ToNumber(account.type), account.sender_id, /*is_sender_verified=*/false}};
    if (!bpf::TryQueueFrame({&worker_queues, &queue_shares}, 0, header, frame_,
                            is_datagram_ ? kDatagramOffset : kIpOffset)) {
      verdict_.outcome = Outcome::kWorkerQueueFull;
    }
  }

  bpf::Frame frame_;
  RouterEntry& router_;
  const Listener& listener_;
  const uint64_t now_ns_ = bpf::ReadClockNs();
  Verdict verdict_;
  bool is_datagram_ = false;
  Endpoint source_;
};

}  // namespace

SHARDNAT_XDP_PROGRAM shardnat_router(xdp_md* context) {
  const uint32_t cpu_index = bpf::GetCpuIndex();
  auto* router_entry = bpf::FindValue<RouterEntry>(&router, uint32_t{0});
  auto* cpu = bpf::FindValue<CpuEntry>(&cpus, cpu_index);
  const auto* listener_entry = bpf::FindValue<Listener>(&listener, uint32_t{0});
  if (router_entry == nullptr || cpu == nullptr || listener_entry == nullptr) return XDP_ABORTED;
  return bpf::HandleUntaggedFrame(context, [&] {
    return FrameProcessor(context, *router_entry, *listener_entry).ProcessFrame(*cpu, cpu_index);
  });
}

}  // namespace shardnat::fabric
