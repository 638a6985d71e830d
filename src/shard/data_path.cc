#include "shard/data_path.h"

#include <algorithm>

#include "base/check.h"
#include "fastpath/shard_writer.h"
#include "fastpath/table_reader.h"
#include "shard/uplink_monitor.h"
#include "tunnel/keys.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using fastpath::Counter;

// A VM without a record or a session is remembered for one to two of these.
constexpr Duration kVmSweepInterval = 600s;

}  // namespace

DataPath::DataPath(const ShardConfig& config, Incarnation incarnation, int worker_index,
                   const DataPathServices& services, const wire::RouteAnnouncer& announcer,
                   MapSource& maps, DatagramSender& sender, EventSink& events, Handler& handler)
    : config_(config),
      worker_index_(worker_index),
      tables_(services.tables),
      uplink_(*services.uplink),
      add_host_(services.add_host),
      maps_(maps),
      sender_(sender),
      handler_(handler),
      vm_writer_(tables_, worker_index, [this](VmId vm) { return vms_.Locate(vm); }),
      sessions_(tables_.GetSessionMemory(), tables_.GetBlockMemory(worker_index), worker_index,
                vm_writer_),
      native_path_(tables_, worker_index),
      hosts_(tables_, worker_index, vms_, vm_writer_, batch_, events),
      output_(config, incarnation, vms_, announcer, uplink_, hosts_, batch_, drops_),
      input_(config, filter_, vms_, maps, hosts_, output_, drops_),
      credits_(*tables_.GetEntry<fastpath::AdmissionEntry>(worker_index),
               config.link.max_packet_age) {
  Reload();
}

void DataPath::Reload() {
  absl::StatusOr<std::vector<tunnel::ClusterKey>> keys =
      tunnel::DeriveClusterKeys(config_.cluster_keys);
  SHARDNAT_CHECK(keys.ok());  // See ValidateShardConfig().
  if (worker_index_ == 0) {
    fastpath::SetClusterKeys(tables_, *keys);
    tables_.shard().routers.SetRouters(config_.routers);
  }
  vms_.SetKeys(*std::move(keys));
  vm_writer_.RefreshAllVms();
  filter_.SetPrefixes(config_.blocked_destinations);
}

void DataPath::HandleClusterState(Time now, const store::ClusterState& state) {
  now_ = now;
  vms_.SetRecords(now, state.vms);
  hosts_.HandleClusterState(state);
  for (const auto& [id, shard] : state.registrations)
    filter_.AddNodeAddress(shard.endpoint.address);
}

void DataPath::HandleVmChange(VmId vm) {
  vm_writer_.RefreshVm(vm);
  handler_.HandleVmChange(vm);
  if (const fastpath::VmLocation location = vms_.Locate(vm); location.is_known) {
    filter_.AddNodeAddress(location.attachment.host_address);
    hosts_.monitor().AddHost(now_, location.attachment);
    add_host_(location.attachment.host_address);
  }
}

void DataPath::ReceiveDatagram(Time now, const Datagram& datagram) {
  if (tables_.shard().routers.IsForgedInbound(datagram.source.address, datagram.bytes.data(),
                                              datagram.bytes.data() + datagram.bytes.size())) {
    return drops_.Add(ShardDrop::kUnauthenticDatagram);
  }
  const fastpath::Verdict verdict =
      native_path_.ProcessDatagram(now, datagram.bytes, /*is_output_buffered=*/true);
  last_arrival_time_ = now;
  const Bytes bytes = datagram.bytes;
  if (verdict.outcome == Counter::kOutboundTranslated) {
    uplink_.WritePacket(bytes.subspan(sizeof(tunnel::AttachedHeader), verdict.packet_size));
  } else if (verdict.outcome == Counter::kInboundTranslated ||
             verdict.outcome == Counter::kDeliveryRelayed) {
    output_.SendFinishedDatagram(verdict.delivery_destination, wire::EncodeRecord(verdict.delivery),
                                 bytes.subspan(verdict.GetPacketOffset(), verdict.packet_size));
  } else if (verdict.outcome == Counter::kProbeAnswered) {
    output_.SendFinishedDatagram(datagram.source, bytes.first(sizeof(tunnel::Probe)));
  } else if (verdict.outcome == Counter::kPassedToWorker) {
    if (verdict.has_credit) {
      tables_.GetEntry<fastpath::AdmissionEntry>(verdict.worker_index)
          ->credits.ReturnCredit(TenantId{verdict.sender.id});
    }
    HandleDatagram(now, now, bytes);
  }
}

void DataPath::HandleDatagram(Time now, Time arrival_time, Bytes datagram) {
  last_arrival_time_ = arrival_time;
  if (const auto input = input_.DecodeDatagram(now, arrival_time, datagram)) {
    handler_.HandleInput(*input);
  }
}

void DataPath::PrefetchDatagrams(std::span<const Bytes> datagrams) const {
  shard::PrefetchDatagrams(datagrams, vms_, [&](SliceId id) { return handler_.FindSlice(id); });
}

bool DataPath::ReadFirstPackets(Time now, InputState input_state, FirstPacketReader read) {
  now_ = now;
  if (ProcessFirstPacketBatch(input_state, read)) return true;
  // Now that a flow has a session, its datagrams take the other queue, which the next iteration
  // reads first. They must not overtake those that have missed the session during the batch.
  const bool has_datagram = std::ranges::any_of(first_packets_, [](const SliceInput& input) {
    return input.bytes[packet::ipv4::kProtocolOffset] != ToNumber(packet::Protocol::kTcp);
  });
  return has_datagram && ProcessFirstPacketBatch(input_state, read);
}

bool DataPath::ProcessFirstPacketBatch(InputState input_state, FirstPacketReader read) {
  const size_t max_count = credits_.GetReadLimit();
  has_unread_first_packets_ = max_count == 0 || read(max_count) == max_count;
  const std::span<const CreditIssuer::Packet* const> batch = credits_.TakeBatch(now_, input_state);
  nat::PrefetchBatch<Bytes> datagrams;
  for (const CreditIssuer::Packet* packet : batch) datagrams.push_back(packet->datagram);
  PrefetchDatagrams(datagrams);
  // Two loops, because the code of both steps together exceeds the CPU's instruction cache.
  first_packets_.clear();
  for (const CreditIssuer::Packet* packet : batch) {
    if (auto input = input_.DecodeFirstPacket(now_, packet->arrival_time, packet->datagram)) {
      first_packets_.emplace_back(*input).header.has_credit = true;
    }
  }
  for (const SliceInput& input : first_packets_) handler_.HandleInput(input);
  return has_unread_first_packets_ || credits_.HasDuePacket(now_);
}

void DataPath::HandleFirstPacket(Time now, Time arrival_time, Bytes datagram) {
  now_ = now;
  last_first_packet_arrival_time_ = arrival_time;
  const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram);
  SHARDNAT_CHECK(header.has_value());
  credits_.QueuePacket(header->attachment.tenant, arrival_time, datagram);
}

bool DataPath::TrySkipCloseNotices(Bytes datagram) {
  const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram);
  const bool has_notices = header && header->hop.type == tunnel::Type::kHostMessage &&
                           header->stamp.message_type == tunnel::MessageType::kCloseNotices;
  if (has_notices) drops_.Add(ShardDrop::kCloseNoticesSkipped);
  return has_notices;
}

void DataPath::HandlePlainPacket(Time arrival_time, Bytes packet) {
  last_arrival_time_ = arrival_time;
  const SliceId slice = fastpath::TableReader(tables_, tables_.shard())
                            .FindSlice(packet::ipv4::GetDestinationAddress(packet));
  if (const auto input = input_.DecodePlainPacket(arrival_time, slice, packet)) {
    handler_.HandleInput(*input);
  }
}

void DataPath::ApplyDestinationFilter() {
  if (!filter_.TakeChange()) return;
  sessions_.SetDestinationFilter(
      [this](Ipv4Address address) { return filter_.IsBlocked(address); });
}

void DataPath::RunMaintenance(Time now) {
  ApplyDestinationFilter();
  if (now < next_vm_sweep_time_) return;
  next_vm_sweep_time_ = now + kVmSweepInterval;
  vms_.ForgetUnusedVms([&](VmId vm) { return vm_writer_.HasReference(vm); });
}

void DataPath::RunTimers(Time now) {
  now_ = now;
  RunMaintenance(now);
  credits_.Poll(now);
  fastpath::RaiseMapVersion(tables_, placement::GetVersion(maps_.map()));
  close_acks_.SendDueAcks(now);
  hosts_.Poll(now);
}

void DataPath::ReportProgress(Time now, int slowdown) {
  // For this long the fast path answers probes without its worker. First packets wait as long for a
  // worker that has stopped.
  const Time heartbeat_end = now + slowdown * config_.link.shard_heartbeat.GetTimeout();
  // The driver flushes the uplink after Poll(), so only the previous iteration has finished.
  fastpath::ReportWorkerProgress(tables_, worker_index_, finished_time_, heartbeat_end);
}

Time DataPath::Poll(Time now, InputState input_state, Time oldest_held_arrival) {
  const Duration heartbeat_timeout = config_.link.shard_heartbeat.GetTimeout();
  const Time read_time = input_state == InputState::kDrained ? now : last_arrival_time_;
  FlushDatagrams();
  // Until a router has noticed a restart, it would take this progress for the previous process's.
  start_time_ = std::min(start_time_, now);
  if (now < start_time_ + config_.link.max_packet_age) return now + heartbeat_timeout / 4;
  finished_time_ = std::min({oldest_held_arrival, read_time, credits_.queue().GetEarliestArrival(),
                             has_unread_first_packets_ ? last_first_packet_arrival_time_ : now});
  return now + heartbeat_timeout / 4;
}

replication::Health DataPath::GetOutputHealth() const {
  using replication::Health;
  if (!UplinkMonitor::IsUsable(uplink_status_)) return Health::kUnusable;
  return hosts_.monitor().AreMostHostsRelayed(now_) ? Health::kImpaired : Health::kHealthy;
}

void DataPath::AddToStatus(ShardStatus& status) const {
  status.uplink = uplink_status_;
  status.silent_hosts = hosts_.monitor().ListSilentHosts(now_);
  drops_.AddTo(status.drops);
  status.refusals[std::string(GetName(slice::Refusal::kOverload))] +=
      credits_.total_refusal_count();
  status.overload_duration = credits_.GetOverloadDuration(now_);
  if (worker_index_ != 0) return;
  for (uint8_t index = 0; index < ToNumber(Counter::kCount); ++index) {
    const Counter counter{index};
    (IsDrop(counter) ? status.drops : status.counters)[std::string(GetName(counter))] +=
        tables_.ReadCounter(counter);
  }
  // The totals, to which the slices add their own packets.
  status.counters["outbound_translated"] += tables_.ReadCounter(Counter::kOutboundTranslated) +
                                            tables_.ReadCounter(Counter::kOutboundSentByWorker);
  status.counters["inbound_translated"] += tables_.ReadCounter(Counter::kInboundTranslated) +
                                           tables_.ReadCounter(Counter::kInboundSentByWorker);
}

}  // namespace shardnat::shard
