// The XDP program of a shard: the Translator, and the Ethernet frames around its packets.

#include "bpf/underlay.h"
#include "bpf/worker_queue_writer.h"
#include "fastpath/kernel/listener.h"
#include "fastpath/translator.h"

namespace fastpath = shardnat::fastpath;

SHARDNAT_BPF_ARRAY(shard, fastpath::ShardEntry);
SHARDNAT_BPF_ARRAY(slices, fastpath::SliceEntry);
SHARDNAT_BPF_ARRAY(sessions, fastpath::Session);
SHARDNAT_BPF_ARRAY(vms, fastpath::VmEntry);
SHARDNAT_BPF_ARRAY(buckets, fastpath::Bucket);
SHARDNAT_BPF_ARRAY(cpus, fastpath::CpuEntry);
SHARDNAT_BPF_ARRAY(listener, fastpath::Listener);
SHARDNAT_BPF_MAP(token_buckets, BPF_MAP_TYPE_LRU_HASH, sizeof(fastpath::Account), sizeof(uint64_t),
                 0);
SHARDNAT_BPF_MAP(next_hops, BPF_MAP_TYPE_HASH, sizeof(shardnat::Ipv4Address),
                 sizeof(shardnat::bpf::NextHop), 0);
SHARDNAT_BPF_WORKER_QUEUES(worker_queues);
// Each CPU's current verdict, for which the stack of 512 bytes has no room.
SHARDNAT_BPF_MAP(verdicts, BPF_MAP_TYPE_PERCPU_ARRAY, sizeof(uint32_t), sizeof(fastpath::Verdict),
                 0);

namespace shardnat::fastpath {
namespace {

using bpf::kDatagramOffset;
using bpf::kIpOffset;
using bpf::RecordType;

struct KernelMemory {
  template <typename Entry>
  static Entry* GetEntry(uint32_t index) {
    void* map = nullptr;
    if constexpr (std::is_same_v<Entry, ShardEntry>) map = &shard;
    if constexpr (std::is_same_v<Entry, SliceEntry>) map = &slices;
    if constexpr (std::is_same_v<Entry, Session>) map = &sessions;
    if constexpr (std::is_same_v<Entry, VmEntry>) map = &vms;
    if constexpr (std::is_same_v<Entry, Bucket>) map = &buckets;
    if constexpr (std::is_same_v<Entry, CpuEntry>) map = &cpus;
    return bpf::FindValue<Entry>(map, index);
  }

  static uint64_t* GetTokenBucket(Account account) {
    if (auto* bucket = bpf::FindValue<uint64_t>(&token_buckets, account)) return bucket;
    const uint64_t full_time_ns = 0;
    bpf::CallHelper<BPF_FUNC_map_update_elem>(&token_buckets, &account, &full_time_ns,
                                              uint64_t{BPF_NOEXIST});
    return bpf::FindValue<uint64_t>(&token_buckets, account);
  }
};

// Carries out the verdict on one frame.
class FrameProcessor {
 public:
  FrameProcessor(xdp_md* context, ShardEntry& shard_entry, const Listener& listener_entry,
                 Verdict& verdict)
      : frame_(context), shard_(shard_entry), listener_(listener_entry), verdict_(verdict) {}

  // Returns the XDP action.
  int ProcessFrame(CpuEntry& cpu) {
    uint8_t* begin = frame_.GetBegin();
    const uint8_t* end = frame_.GetEnd();
    if (!bpf::IsIpv4(begin, end)) return XDP_PASS;
    KernelMemory memory;
    Translator translator(memory, shard_, now_ns_, verdict_);
    is_datagram_ =
        bpf::ReadUdpEndpoints(begin, end, source_, destination_) && listener_.Accepts(destination_);
    if (is_datagram_ && frame_.GetInterfaceIndex() == listener_.uplink_index) {
      verdict_.outcome = Counter::kDatagramFromUplink;
    } else if (is_datagram_) {
      translator.ProcessDatagram(begin + kDatagramOffset, end);
    } else {
      translator.ProcessPlainPacket(begin + kIpOffset, end);
    }
    if (verdict_.has_event) ReportEvent();
    const int action = ApplyVerdict();
    CountDatagram(shard_, cpu, verdict_.hop, is_left_to_worker_);
    CountOutcome(cpu, verdict_.outcome);
    return action;
  }

 private:
  int ApplyVerdict() {
    switch (verdict_.outcome) {
      case Counter::kOutboundTranslated:
        return frame_.MoveBegin(kDatagramOffset + sizeof(tunnel::AttachedHeader) - kIpOffset)
                   ? SendFrame(bpf::kInternetDestination)
                   : XDP_ABORTED;
      case Counter::kInboundTranslated:
        return SendDelivery();
      case Counter::kPassedToWorker:
        return is_datagram_ ? QueueFrame(RecordType::kDatagram, kDatagramOffset)
                            : QueueFrame(RecordType::kPlainPacket, kIpOffset);
      case Counter::kPassedToKernel:
        return XDP_PASS;
      case Counter::kProbeAnswered:
        return bpf::ReturnToSender(frame_.GetBegin(), frame_.GetEnd(), source_, destination_,
                                   sizeof(tunnel::Probe));
      default:
        return XDP_DROP;
    }
  }

  // An established connection must not wait for a stopped worker, so the packet leaves anyway.
  void ReportEvent() {
    if (!bpf::TryQueueEvent(&worker_queues, verdict_.worker_index, now_ns_, verdict_.event)) {
      __sync_fetch_and_add(
          &tunnel::GetElement(shard_.workers, verdict_.worker_index).lost_event_count, 1);
    }
  }

  int SendDelivery() {
    constexpr int64_t kPacketOffset = kDatagramOffset + sizeof(tunnel::AttachedHeader);
    const int64_t offset = is_datagram_ ? kDatagramOffset + sizeof(tunnel::HopHeader) : kIpOffset;
    if (!frame_.MoveBegin(offset - kPacketOffset)) return XDP_ABORTED;
    uint8_t* begin = frame_.GetBegin();
    if (begin + kPacketOffset > frame_.GetEnd()) return XDP_ABORTED;
    const Endpoint host = verdict_.delivery.attachment.GetHostEndpoint();
    bpf::WriteUdpHeaders(begin, {listener_.address, verdict_.source_port}, host,
                         sizeof(tunnel::AttachedHeader) + verdict_.packet_size);
    StoreUnaligned(begin + kDatagramOffset, verdict_.delivery);
    return SendFrame(host.address);
  }

  int SendFrame(Ipv4Address destination) {
    const auto* next_hop = bpf::FindValue<bpf::NextHop>(&next_hops, destination);
    return next_hop != nullptr ? bpf::SendToNextHop(frame_, *next_hop)
                               : QueueFrame(RecordType::kUnroutedPacket, kIpOffset);
  }

  int QueueFrame(RecordType type, uint64_t offset) {
    const bpf::RecordHeader header{.arrival_time_ns = now_ns_,
                                   .source_address = source_.address,
                                   .source_port = source_.port,
                                   .type = type};
    is_left_to_worker_ = true;
    if (!bpf::TryQueueFrame(&worker_queues, verdict_.worker_index, header, frame_, offset)) {
      verdict_.outcome = Counter::kWorkerQueueFull;
    }
    return XDP_DROP;
  }

  bpf::Frame frame_;
  ShardEntry& shard_;
  const Listener& listener_;
  const uint64_t now_ns_ = bpf::ReadClockNs();
  Verdict& verdict_;
  bool is_datagram_ = false;
  bool is_left_to_worker_ = false;  // Also a translated packet that has no next hop.
  Endpoint source_;
  Endpoint destination_;
};

}  // namespace

SHARDNAT_XDP_PROGRAM shardnat_shard(xdp_md* context) {
  auto* shard_entry = KernelMemory::GetEntry<ShardEntry>(0);
  auto* cpu = KernelMemory::GetEntry<CpuEntry>(bpf::GetCpuIndex());
  const auto* listener_entry = bpf::FindValue<Listener>(&listener, uint32_t{0});
  auto* verdict = bpf::FindValue<Verdict>(&verdicts, uint32_t{0});
  if (shard_entry == nullptr || cpu == nullptr || listener_entry == nullptr || verdict == nullptr)
    return XDP_ABORTED;
  *verdict = {};
  return FrameProcessor(context, *shard_entry, *listener_entry, *verdict).ProcessFrame(*cpu);
}

}  // namespace shardnat::fastpath
