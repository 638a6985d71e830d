#pragma once

#include <optional>

#include "absl/container/btree_map.h"
#include "base/node_core.h"
#include "nat/session_table.h"
#include "quota/quota_manager.h"
#include "slice/emitter.h"
#include "slice/wait_queues.h"

namespace shardnat::slice {

// Processes a packet that has waited from the start, because its session and the map may have
// changed meanwhile.
class PacketProcessor {
 public:
  virtual ~PacketProcessor() = default;
  virtual void ProcessPacket(Time now, TransitPacket& packet) = 0;
  // Sends `packet`, for which this slice has no port, to another slice. False if none has a port.
  virtual bool TryReferPacket(Time now, const TransitPacket& packet) = 0;
  // See Overflow::MayHaveMoved().
  virtual bool MayHaveMoved(const TransitPacket& packet) const = 0;
};

// Creates, delays or refuses the sessions of flows that are known to have none. While the buddy, a
// grant or table space is lacking, first packets wait in a queue per tenant, and the queues are
// served round-robin. A backlog leaves at twice the rate at which it arrived, because each admitted
// flow soon sends more packets, and admitting all at once would overflow the network's queues.
class Admission : private quota::QuotaDelegate {
 public:
  Admission(SliceContext& context, Epoch epoch, replication::Log& log, ReplicatedTable& table,
            WaitQueues& queues, Emitter& emitter, PacketProcessor& processor);

  quota::QuotaManager& quotas() { return quotas_; }

  // If it creates a session, `packet` waits in the kCreateCommit queue. The flow
  // may have a live session with nat::Session::has_ended, which it then revives.
  void AdmitPacket(Time now, const TransitPacket& packet);
  // Whether a new flow of its tenant may get the address of `session`. It must, while a lease on
  // that is long and has not ended.
  bool MayReuseAddress(const nat::Session& session) const;
  // Deletes the live `session` at once, because its flow needs another. Its port is withheld while
  // a former replica may translate it.
  void DisplaceSession(Time now, nat::Session& session, nat::EndReason reason);
  // Starts loading what an admission and a session's end read for `tenant`.
  void PrefetchTenant(TenantId tenant) const {
    quotas_.PrefetchTenant(tenant);
    queues_.PrefetchTenant(tenant);
  }
  // Refuses `packet`, which was removed from a kAdmission queue at its timeout.
  void RefuseExpiredPacket(Time now, const TransitPacket& packet);
  void HandleCommit(Time now, replication::LogIndex commit_index);
  // Retries a bounded number of waiting packets, and returns the time of the next call.
  Time Poll(Time now, InputState input_state);

  // Predicts the result of AdmitPacket() and changes nothing.
  FlowTrace TraceNewFlow(Time now, const packet::FlowKey& flow) const;

 private:
  // Why a tenant cannot have a new session at this moment.
  struct Obstacle {
    Refusal reason;
    bool is_transient;
  };

  struct Backlog {
    // These two are of the packet from which the schedule of the retries is computed.
    Time start_time;
    Time retry_time = kNever;  // kNever before the first retry.
    // Why a packet last had to wait. A packet can time out after that obstacle has gone.
    Refusal cause = Refusal::kOverload;
  };

  std::optional<Obstacle> FindObstacle(Time now, TenantId tenant) const;
  bool IsAdmitted(const packet::FlowKey& flow) const;
  void CreateSession(Time now, const TransitPacket& packet);
  // For a flow that may no longer get the address of its ended `session`. `packet` is processed
  // again after the commit.
  void ReplaceEndedSession(Time now, const TransitPacket& packet, nat::Session& session);
  // Returns null if this slice has no port for `packet`.
  const nat::Session* BindPort(Time now, const TransitPacket& packet);
  // A deposed owner must not refuse a flow that its successor admits.
  void RefuseAfterBarrier(Time now, const TransitPacket& packet, Refusal reason);
  void FinishRefusal(Time now, TransitPacket& packet, Refusal reason);
  // Returns false if `tenant` has no waiting packet that can proceed.
  bool RetryFrontPacket(Time now, TenantId tenant);
  // If `front` is not due yet, returns false and lowers `next_retry_time_` to its time.
  bool TakePacedTurn(Time now, const WaitingPacket& front);

  uint32_t GetSessionCount(TenantId tenant) const override;
  uint32_t GetWaitingCount(TenantId tenant) const override;
  void RetryAdmission(Time now, TenantId tenant) override;
  void SendQuotaMessage(SliceId destination, Bytes message) override;
  void RequestMap(MapVersion version) override;
  Time GetBucketFullTime(TenantId tenant) const override;
  void SetBucketFullTime(TenantId tenant, Time time) override;

  SliceContext& context_;
  replication::Log& log_;
  const ReplicatedTable& table_;
  nat::SessionTable& sessions_;
  nat::SessionLogger& logger_;
  Closure& closure_;
  RateBuckets& rate_buckets_;

  WaitQueues& queues_;
  Emitter& emitter_;
  PacketProcessor& processor_;
  quota::QuotaManager quotas_;

  // Includes every tenant with a waiting packet.
  absl::btree_map<TenantId, Backlog> waiting_tenants_;
  Time next_retry_time_ = kNever;
  int newly_queued_count_ = 0;  // Since the last Poll().
  TenantId last_served_tenant_{};
  bool is_retrying_ = false;  // The packet in AdmitPacket() has had its turn in the queue.
};

}  // namespace shardnat::slice
