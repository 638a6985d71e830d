#pragma once

#include <functional>

#include "fastpath/native_fast_path.h"
#include "nat/session_pool.h"
#include "nat/session_table.h"
#include "replication/environment.h"
#include "shard/close_ack_sender.h"
#include "shard/credit_issuer.h"
#include "shard/datagram_prefetch.h"
#include "shard/packet_input.h"
#include "store/cluster_state.h"

namespace shardnat::shard {

// The driver's side of the data path. Each must outlive the worker.
struct DataPathServices {
  fastpath::TableSet tables;     // Shared by all workers of the shard.
  PacketSink* uplink = nullptr;  // Sends any IPv4 packet as the machine's routes direct it.
  // Takes the address of a VM's host as soon as it is known, and so mostly before any delivery.
  std::function<void(Ipv4Address)> add_host = [](Ipv4Address) {};
};

// One worker's end of the data path: its part of the fast path's tables, and its input and
// output.
class DataPath {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void HandleInput(const SliceInput& input) = 0;
    // See VmDirectory::ChangeHandler.
    virtual void HandleVmChange(VmId /*vm*/) {}
    // Only for prefetching. Null if the slice is not hosted.
    virtual const slice::Slice* FindSlice(SliceId /*id*/) const { return nullptr; }
  };

  // The references must outlive the object.
  DataPath(const ShardConfig& config, Incarnation incarnation, int worker_index,
           const DataPathServices& services, const wire::RouteAnnouncer& announcer, MapSource& maps,
           DatagramSender& sender, EventSink& events, Handler& handler);

  // Call it after `config.cluster_keys` or `config.blocked_destinations` has changed.
  void Reload();
  void HandleClusterState(Time now, const store::ClusterState& state);
  // Applies a change of the blocked destinations to the sessions. Poll() does so too.
  void ApplyDestinationFilter();
  void SetTenants(const slice::TenantTable& tenants) { input_.SetTenants(tenants); }
  void SetUplinkStatus(absl::Status status) { uplink_status_ = std::move(status); }

  // Runs the fast path on a tunnel datagram from the worker's socket, which no XDP program has
  // seen.
  void ReceiveDatagram(Time now, const Datagram& datagram);
  // Overlaps the cache misses of a batch of untrusted datagrams, which the worker handles next.
  void PrefetchDatagrams(std::span<const Bytes> datagrams) const;
  // These take what the fast path has left to this worker.
  void HandleDatagram(Time now, Time arrival_time, Bytes datagram);
  // Returns whether `datagram` has close notices, and then counts it as dropped.
  bool TrySkipCloseNotices(Bytes datagram);
  // Only for the reader of ReadFirstPackets(). The fast path has authenticated `datagram`.
  void HandleFirstPacket(Time now, Time arrival_time, Bytes datagram);
  void HandlePlainPacket(Time arrival_time, Bytes packet);

  // Passes up to `max_count` packets of the fast path to HandleFirstPacket(), and returns their
  // number.
  using FirstPacketReader = absl::FunctionRef<size_t(size_t max_count)>;
  // The last input call of each iteration. Processes one batch, and returns whether more remain.
  // A borrowed credit counts here, but not in HasFirstPackets().
  bool ReadFirstPackets(Time now, InputState input_state, FirstPacketReader read);
  bool HasFirstPackets() const {
    return has_unread_first_packets_ ||
           (credits_.queue().GetByteCount() > 0 && credits_.HasDuePacket(now_));
  }

  void FlushDatagrams() { batch_.Flush(sender_); }
  // Call it before each Poll() and the work that leads to it, which may take long.
  // See wire::WorkerMonitor for `slowdown`.
  void ReportProgress(Time now, int slowdown);
  // Precedes Poll() in each of the worker's control steps.
  void RunTimers(Time now);
  // Ends an iteration, and returns the time of the next. The worker holds no packet that arrived
  // before `oldest_held_arrival`.
  Time Poll(Time now, InputState input_state, Time oldest_held_arrival);

  const fastpath::TableSet& tables() const { return tables_; }
  nat::SessionPool& sessions() { return sessions_; }
  const nat::SessionPool& sessions() const { return sessions_; }
  nat::DetachHistory& detaches() { return vms_.detaches(); }
  VmDirectory& vms() { return vms_; }
  fastpath::VmWriter& vm_writer() { return vm_writer_; }
  CreditIssuer& credits() { return credits_; }
  HostOutput& hosts() { return hosts_; }
  PacketOutput& output() { return output_; }
  CloseAckSender& close_acks() { return close_acks_; }  // RunTimers() sends them.
  // Of the paths to the internet and to the hosts.
  replication::Health GetOutputHealth() const;
  bool HasUnreachableHost() const { return hosts_.monitor().HasFailedSearch(); }
  // Worker 0 also reports the fast path's counters.
  void AddToStatus(ShardStatus& status) const;

 private:
  void HandleVmChange(VmId vm);
  void RunMaintenance(Time now);
  // Returns whether more packets remain.
  bool ProcessFirstPacketBatch(InputState input_state, FirstPacketReader read);

  const ShardConfig& config_;
  const int worker_index_;
  const fastpath::TableSet tables_;
  PacketSink& uplink_;
  const std::function<void(Ipv4Address)> add_host_;
  MapSource& maps_;
  DatagramSender& sender_;
  Handler& handler_;
  Counters<ShardDrop> drops_;
  DestinationFilter filter_;
  VmDirectory vms_{[this](VmId vm) { HandleVmChange(vm); }};
  fastpath::VmWriter vm_writer_;
  nat::SessionPool sessions_;
  fastpath::NativeFastPath native_path_;
  tunnel::DatagramBatch batch_;
  HostOutput hosts_;
  PacketOutput output_;
  CloseAckSender close_acks_{vms_, hosts_, drops_};
  PacketInput input_;
  CreditIssuer credits_;
  std::vector<SliceInput> first_packets_;  // Of one batch.
  absl::Status uplink_status_;
  Time now_{};  // Of the last Poll(), cluster state or first packet.
  Time next_vm_sweep_time_ = Time::min();
  Time start_time_ = kNever;
  Time last_arrival_time_ = Time::min();
  Time last_first_packet_arrival_time_ = Time::min();
  bool has_unread_first_packets_ = false;
  Time finished_time_ = Time::min();  // As of the last Poll().
};

}  // namespace shardnat::shard
