// The XDP program of a shard: the Translator, and the Ethernet frames around its packets.

#include "bpf/interfaces.h"
#include "bpf/wakeup_state.h"
#include "bpf/worker_queue_writer.h"
#include "fastpath/delivery_relay.h"
#include "fastpath/kernel/listener.h"
#include "fastpath/probe_responder.h"
#include "fastpath/translator.h"

namespace fastpath = shardnat::fastpath;

// What TranslateFrame() leaves for FinishFrame(). The stack of 512 bytes has no room for it.
struct FrameState {
  fastpath::Verdict verdict;
  uint64_t now_ns = 0;
  shardnat::Endpoint source;  // These two are set if `is_datagram`.
  shardnat::Endpoint destination;
  bool is_datagram = false;
};

SHARDNAT_BPF_ARRAY(shard, fastpath::ShardEntry);
SHARDNAT_BPF_ARRAY(slices, fastpath::SliceEntry);
SHARDNAT_BPF_CHUNKED_ARRAY(sessions);
SHARDNAT_BPF_CHUNKED_ARRAY(vms);
SHARDNAT_BPF_ARRAY(buckets, fastpath::IndexBucket);
SHARDNAT_BPF_ARRAY(addresses, fastpath::AddressBucket);
SHARDNAT_BPF_ARRAY(cpus, fastpath::CpuEntry);
SHARDNAT_BPF_ARRAY(admissions, fastpath::AdmissionEntry);
SHARDNAT_BPF_ARRAY(listener, fastpath::Listener);
SHARDNAT_BPF_MAP(token_buckets, BPF_MAP_TYPE_LRU_HASH, sizeof(fastpath::Account), sizeof(uint64_t),
                 0);
SHARDNAT_BPF_MAP(next_hops, BPF_MAP_TYPE_HASH, sizeof(shardnat::Ipv4Address),
                 sizeof(shardnat::bpf::NextHop), 0);
SHARDNAT_BPF_ARRAY(wakeup_states, shardnat::bpf::WakeupState);
// These two have an entry for each worker, and then one for each worker's first packets.
SHARDNAT_BPF_WORKER_QUEUES(worker_queues);
SHARDNAT_BPF_ARRAY(queue_shares, shardnat::bpf::QueueShares);
SHARDNAT_BPF_MAP(frame_states, BPF_MAP_TYPE_PERCPU_ARRAY, sizeof(uint32_t), sizeof(FrameState), 0);

namespace shardnat::fastpath {

// Inlined, its loop would take most of the verifier's budget of instructions.
SHARDNAT_BPF_FUNCTION SearchSessionIndex(uint64_t local_and_table, uint64_t remote_and_protocol,
                                         uint64_t tenant);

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
    if constexpr (std::is_same_v<Entry, IndexBucket>) map = &buckets;
    if constexpr (std::is_same_v<Entry, AddressBucket>) map = &addresses;
    if constexpr (std::is_same_v<Entry, CpuEntry>) map = &cpus;
    if constexpr (std::is_same_v<Entry, AdmissionEntry>) map = &admissions;
    if constexpr (kChunkSize<Entry> != 0) {
      map = bpf::FindValue<void>(map, index / kChunkSize<Entry>);
      if (map == nullptr) return nullptr;
      index %= kChunkSize<Entry>;
    }
    return bpf::FindValue<Entry>(map, index);
  }

  static int SearchIndex(SessionQuery query) {
    return SearchSessionIndex(query.local_and_table, query.remote_and_protocol, query.tenant);
  }

  static uint32_t GetCpuIndex() { return bpf::GetCpuIndex(); }
  static CpuEntry* GetCpuEntry() { return GetEntry<CpuEntry>(bpf::GetCpuIndex()); }

  static uint64_t* GetTokenBucket(Account account) {
    if (auto* bucket = bpf::FindValue<uint64_t>(&token_buckets, account)) return bucket;
    const uint64_t full_time_ns = 0;
    bpf::CallHelper<BPF_FUNC_map_update_elem>(&token_buckets, &account, &full_time_ns,
                                              uint64_t{BPF_NOEXIST});
    return bpf::FindValue<uint64_t>(&token_buckets, account);
  }
};

// Carries out the verdict on one frame.
class FrameFinisher {
 public:
  FrameFinisher(xdp_md* context, ShardEntry& shard_entry, const Listener& listener_entry,
                FrameState& state)
      : frame_(context),
        shard_(shard_entry),
        listener_(listener_entry),
        state_(state),
        verdict_(state.verdict) {}

  // Returns the XDP action.
  int FinishFrame(CpuEntry& cpu) {
    const int action = ApplyVerdict();
    if (verdict_.outcome == Counter::kRefusedWithoutCredit) {
      is_left_to_worker_ = true;  // See NativeFastPath::ProcessDatagram().
      KernelMemory memory;
      verdict_.outcome = RefuseFirstPacket(memory, verdict_);
    }
    CountDatagram(shard_, cpu, verdict_.hop, is_left_to_worker_);
    CountOutcome(cpu, verdict_.outcome);
    return action;
  }

 private:
  int ApplyVerdict() {
    switch (verdict_.outcome) {
      case Counter::kOutboundTranslated:
        return SendOutbound();
      case Counter::kInboundTranslated:
      case Counter::kDeliveryRelayed:
        return SendDelivery();
      case Counter::kPassedToWorker:
        return state_.is_datagram ? QueueFrame(RecordType::kDatagram, kDatagramOffset)
                                  : QueueFrame(RecordType::kPlainPacket, kIpOffset);
      case Counter::kPassedToKernel:
        return XDP_PASS;
      case Counter::kProbeAnswered:
        return bpf::ReturnToSender(frame_.GetBegin(), frame_.GetEnd(), state_.source,
                                   state_.destination, sizeof(tunnel::Probe));
      default:
        return XDP_DROP;
    }
  }

  int SendOutbound() {
    // A copy may have lost its payload.
    return frame_.MoveBegin(kDatagramOffset + sizeof(tunnel::AttachedHeader) - kIpOffset) &&
                   (!verdict_.hop.IsCopy() || frame_.Resize(kIpOffset + verdict_.packet_size))
               ? SendFrame(bpf::kInternetDestination)
               : XDP_ABORTED;
  }

  int SendDelivery() {
    constexpr int64_t kPacketOffset = kDatagramOffset + sizeof(tunnel::AttachedHeader);
    const int64_t offset =
        state_.is_datagram ? kDatagramOffset + verdict_.GetPacketOffset() : kIpOffset;
    if (!frame_.MoveBegin(offset - kPacketOffset)) return XDP_ABORTED;
    uint8_t* begin = frame_.GetBegin();
    if (begin + kPacketOffset + kTransportOffset > frame_.GetEnd()) return XDP_ABORTED;
    const Endpoint destination = verdict_.delivery_destination;
    // The worker's own port selects the ECMP path that its probes of the host take.
    const uint16_t port = listener_.GetWorkerPort(verdict_.worker_index);
    bpf::WriteUdpHeaders(begin, {listener_.address, port}, destination,
                         sizeof(tunnel::AttachedHeader) + verdict_.packet_size);
    StoreUnaligned(begin + kDatagramOffset, verdict_.delivery);
    // The host's kernel merges only datagrams that have a checksum (GRO).
    if (packet::Protocol{begin[kPacketOffset + packet::ipv4::kProtocolOffset]} ==
        packet::Protocol::kTcp) {
      bpf::StoreChecksumAroundTcp<kPacketOffset>(begin);
    }
    return SendFrame(destination.address);
  }

  int SendFrame(Ipv4Address destination) {
    const auto* next_hop = bpf::FindUsableNextHop(&next_hops, destination, frame_);
    if (next_hop != nullptr) return bpf::SendOnInterface(frame_, *next_hop);
    if (verdict_.outcome == Counter::kOutboundTranslated) {
      verdict_.outcome = Counter::kOutboundSentByWorker;
    } else if (verdict_.outcome == Counter::kInboundTranslated) {
      verdict_.outcome = Counter::kInboundSentByWorker;
    }
    return QueueFrame(RecordType::kUnroutedPacket, kIpOffset);
  }

  int QueueFrame(RecordType type, uint64_t offset) {
    const bpf::RecordHeader header{.arrival_time_ns = state_.now_ns,
                                   .source_address = state_.source.address,
                                   .source_port = state_.source.port,
                                   .type = type,
                                   .account = verdict_.sender.GetQueueAccount()};
    is_left_to_worker_ = true;
    const uint32_t queue_index =
        verdict_.worker_index + (verdict_.has_credit ? shard_.settings.worker_count : 0);
    if (!bpf::TryQueueFrame({&worker_queues, &queue_shares}, queue_index, header, frame_, offset,
                            bpf::Wakeup::kNever)) {
      verdict_.outcome =
          verdict_.has_credit ? Counter::kRefusedWithoutCredit : Counter::kWorkerQueueFull;
    } else if (!IsBackgroundMessage()) {
      WakeWorker();
    }
    return XDP_DROP;
  }

  // Such a message waits for the worker's next iteration, which follows within a heartbeat.
  bool IsBackgroundMessage() const {
    using tunnel::MessageType;
    constexpr uint64_t kTypeOffset = kDatagramOffset + offsetof(tunnel::AttachedHeader, stamp) +
                                     offsetof(tunnel::Stamp, message_type);
    const uint8_t* field = frame_.GetBegin() + kTypeOffset;
    if (verdict_.hop.type != tunnel::Type::kHostMessage || field + 1 > frame_.GetEnd())
      return false;
    const MessageType type{*field};
    return type != MessageType::kAnnouncement && type != MessageType::kMapRequest;
  }

  void WakeWorker() const {
    const uint32_t index = verdict_.worker_index;
    auto* wakeups = bpf::FindValue<bpf::WakeupState>(&wakeup_states, index);
    if (wakeups != nullptr && wakeups->TakeWakeup(state_.now_ns, verdict_.has_credit)) {
      bpf::WakeReader(&worker_queues, index);
    }
  }

  bpf::Frame frame_;
  ShardEntry& shard_;
  const Listener& listener_;
  const FrameState& state_;
  Verdict& verdict_;
  bool is_left_to_worker_ = false;  // Also a translated packet that has no next hop.
};

}  // namespace

SHARDNAT_BPF_FUNCTION SearchSessionIndex(uint64_t local_and_table, uint64_t remote_and_protocol,
                                         uint64_t tenant) {
  const auto* shard_entry = KernelMemory::GetEntry<ShardEntry>(0);
  if (shard_entry == nullptr) return -1;
  KernelMemory memory;
  return TableReader(memory, *shard_entry)
      .SearchIndex({local_and_table, remote_and_protocol, tenant});
}

// Returns 0 if it has written the CPU's FrameState.
SHARDNAT_BPF_FUNCTION TranslateFrame(xdp_md* context) {
  auto* shard_entry = KernelMemory::GetEntry<ShardEntry>(0);
  const auto* listener_entry = bpf::FindValue<Listener>(&listener, uint32_t{0});
  auto* state = bpf::FindValue<FrameState>(&frame_states, uint32_t{0});
  const bpf::Frame frame(context);
  uint8_t* begin = frame.GetBegin();
  const uint8_t* end = frame.GetEnd();
  if (shard_entry == nullptr || listener_entry == nullptr || state == nullptr ||
      !bpf::IsIpv4(begin, end)) {
    return -1;
  }
  *state = {};
  state->now_ns = bpf::ReadClockNs();
  state->is_datagram = bpf::ReadUdpEndpoints(begin, end, state->source, state->destination) &&
                       listener_entry->Accepts(state->destination);
  KernelMemory memory;
  Translator translator(memory, *shard_entry, state->now_ns, state->verdict);
  if (state->is_datagram && bpf::IsFrameFromUplink()) {
    state->verdict.outcome = Counter::kDatagramFromUplink;
  } else if (state->is_datagram && shard_entry->routers.IsForgedInbound(
                                       state->source.address, begin + kDatagramOffset, end)) {
    state->verdict.outcome = Counter::kUnauthenticDatagram;
  } else if (state->is_datagram) {
    translator.ProcessDatagram(begin + kDatagramOffset, end);
  } else {
    translator.ProcessPlainPacket(begin + kIpOffset, end);
  }
  return 0;
}

SHARDNAT_BPF_FUNCTION AnswerProbeFrame(xdp_md* context) {
  auto* shard_entry = KernelMemory::GetEntry<ShardEntry>(0);
  if (shard_entry == nullptr) return ToNumber(Counter::kProbeIgnored);
  const bpf::Frame frame(context);
  KernelMemory memory;
  return ToNumber(AnswerProbe(memory, *shard_entry, bpf::ReadClockNs(),
                              frame.GetBegin() + kDatagramOffset, frame.GetEnd()));
}

SHARDNAT_BPF_FUNCTION RelayDeliveryFrame(xdp_md* context) {
  auto* shard_entry = KernelMemory::GetEntry<ShardEntry>(0);
  auto* state = bpf::FindValue<FrameState>(&frame_states, uint32_t{0});
  if (shard_entry == nullptr || state == nullptr) return ToNumber(Counter::kUnauthenticDatagram);
  const bpf::Frame frame(context);
  return ToNumber(RelayDelivery(*shard_entry, frame.GetBegin() + kDatagramOffset, frame.GetEnd(),
                                state->verdict));
}

SHARDNAT_BPF_FUNCTION FinishFrame(xdp_md* context) {
  auto* shard_entry = KernelMemory::GetEntry<ShardEntry>(0);
  auto* cpu = KernelMemory::GetCpuEntry();
  const auto* listener_entry = bpf::FindValue<Listener>(&listener, uint32_t{0});
  auto* state = bpf::FindValue<FrameState>(&frame_states, uint32_t{0});
  if (shard_entry == nullptr || cpu == nullptr || listener_entry == nullptr || state == nullptr)
    return XDP_ABORTED;
  return FrameFinisher(context, *shard_entry, *listener_entry, *state).FinishFrame(*cpu);
}

SHARDNAT_XDP_PROGRAM shardnat_shard(xdp_md* context) {
  return bpf::HandleUntaggedFrame(context, [context]() -> int {
    auto* state = bpf::FindValue<FrameState>(&frame_states, uint32_t{0});
    if (state == nullptr || TranslateFrame(context) != 0) return XDP_PASS;
    if (state->verdict.is_probe)
      state->verdict.outcome = static_cast<Counter>(AnswerProbeFrame(context));
    if (state->verdict.is_relayed)
      state->verdict.outcome = static_cast<Counter>(RelayDeliveryFrame(context));
    return FinishFrame(context);
  });
}

}  // namespace shardnat::fastpath
