#pragma once

// A replica's only copy of a session, in the memory that the fast path reads. It has no pointers.
// BPF programs include this.

#include <cstdint>

#include "packet/flow_types.h"
#include "tunnel/format.h"
#include "tunnel/packet_marks.h"
#include "tunnel/shared_memory.h"

namespace shardnat::nat {

// Distinguishes the session tables of one shard, such as a slice's current one and a snapshot that
// is arriving. 0 means none. Modulo the number of workers, it is the index of the table's worker.
using TableId = uint16_t;

// The Session::referrer of a session that its flow's home has created.
inline constexpr SliceId kNoReferrer{0xffff};
// The Session::commit_time_ns before this replica knows of the commit.
inline constexpr uint64_t kUnknownCommitTime = UINT64_MAX;

enum class SessionStatus : uint8_t {
  kFree,
  kPending,      // The Create is not committed. Outbound packets wait.
  kLive,         // The only status in which packets are translated.
  kDeleting,     // The Delete is not committed. Outbound packets wait, and then find no session.
  kUnconfirmed,  // It was pending or deleting when this replica lost ownership.
  kRestoring,    // Its Delete is revoked by a record that is not committed. Outbound packets wait.
};

enum class IdleState : uint8_t {
  kCurrent,
  // The timeout has passed since the last known packet, and the session remains only because a
  // failed owner may have translated a later one. Further takeovers do not extend its life, so a
  // packet must wait until the buddy has left this state.
  kOverdue,
  kRenewing,  // The Update that ends kOverdue may not be committed yet.
  // It has expired and has left its tenant's cap, but a former replica may have translated its flow
  // since. So it keeps its port, and a packet renews it as it would an overdue one.
  kDormant,
};

enum class SessionMode : uint8_t {
  kPassToWorker,  // For a session whose packets may have to wait for the log, or be dropped.
  kTranslate,
};

// The part of a session that the fast path copies. Only `mode` changes while the session exists.
struct SessionHeader {
  TenantId tenant{};
  Ipv4Address inside_address;
  Ipv4Address remote_address;
  Ipv4Address public_address;
  uint16_t inside_port = 0;
  uint16_t remote_port = 0;
  uint16_t public_port = 0;
  TableId table = 0;      // 0 in an unused entry.
  uint32_t vm_index = 0;  // See VmRegistry.
  packet::Protocol protocol = packet::Protocol::kTcp;
  SessionMode mode = SessionMode::kPassToWorker;
  // A seqlock: it is odd while the entry gains or loses a session.
  uint16_t version = 0;

  Endpoint GetInsideEndpoint() const { return {inside_address, inside_port}; }
  Endpoint GetRemoteEndpoint() const { return {remote_address, remote_port}; }
  Endpoint GetPublicEndpoint() const { return {public_address, public_port}; }
  packet::FlowKey GetFlow() const {
    return {tenant, protocol, GetInsideEndpoint(), GetRemoteEndpoint()};
  }
};

// Binds one flow to one public endpoint. Each `_tick` field is on its table's TickClock.
struct alignas(32) Session : SessionHeader {
  Session() = default;
  explicit Session(const SessionHeader& header) : SessionHeader(header) {}

  // The fast path reads these three, and writes the second.

  // Since when this replica has known that a UDP or ping session is committed.
  uint64_t commit_time_ns = kUnknownCommitTime;
  // Of the fast path's last translation, or 0. A CPU that was translating a packet of the entry's
  // previous session can still write it, which extends no lifetime: that time is in the past.
  tunnel::CoarseTime last_packet_time = 0;
  // The highest of the flow's packets, or see fastpath::GetSessionNumber(). Change it only with
  // SessionPool::SetConnectionNumber().
  tunnel::ConnectionNumber connection_number;

  VmId vm{};
  SliceId referrer = kNoReferrer;  // The slice that had no port for the flow and sent it here.
  SessionStatus status : 3 = SessionStatus::kFree;
  IdleState idle_state : 2 = IdleState::kCurrent;
  // The owner is about to delete the session, so the fast paths of both replicas leave its packets
  // to the owner's worker. Such a packet clears the flag.
  bool is_expiring : 1 = false;
  // The flow has ended and has left its tenant's cap, but a deposed replica may still translate it.
  // So the session keeps its port, and the flow's next admission revives it. Change it only with
  // SessionPool::SetEnded().
  bool has_ended : 1 = false;
  // A takeover may still lose `connection_number`, so outbound packets must wait.
  bool is_number_uncommitted : 1 = false;
  uint8_t query_count : 5 = 0;  // Since `contact_tick`. See ReachabilityChecks.
  // `mode` is `requested_mode` unless the remote address is blocked.
  SessionMode requested_mode : 1 = SessionMode::kPassToWorker;
  bool is_blocked : 1 = false;
  // With `has_ended`: the end had an EndStamp, so the removal logs only the release of the port.
  bool is_end_logged : 1 = false;

  uint32_t last_packet_tick = 0;  // Or the time of the end, if that is later.
  // See SessionLifetimes for these three.
  uint32_t creation_tick = 0;
  uint32_t takeover_tick = 0;  // A lower bound of GetTakeoverTick(), and equal to it if overdue.
  // Release 0.7.0 has a tick or 0 in place of these two, and does not restore it.
  // From `creation_tick` to the start of the flow that has last revived the session, for reports.
  uint32_t revival_delay : 28 = 0;
  // 1 + the EndReason while this replica's record of the end waits for its commit, or else 0.
  uint32_t deferred_end : 4 = 0;
  uint32_t contact_tick = 0;  // Of the last contact with the VM, or the last query.
  uint32_t timer_tick = 0;    // See SessionTimers. 0 if no timer is running.
  uint32_t checksum = 0;      // See ComputeChecksum().

  bool CanTranslate() const { return status == SessionStatus::kLive && !has_ended; }
  bool IsCounted() const { return !has_ended && idle_state != IdleState::kDormant; }  // By its cap.
  // Whether later takeovers leave `takeover_tick` as it is.
  bool IsPastTimeout() const {
    return idle_state == IdleState::kOverdue || idle_state == IdleState::kDormant;
  }
  tunnel::FlowTag GetFlowTag() const { return connection_number.counter_low; }
  // Whether an outbound packet with `marks` needs no commit. Otherwise a late notice could end its
  // connection, or this replica may be deposed and the packet's flow may have another endpoint.
  bool HasCommittedFlow(const tunnel::PacketMarks& marks) const {
    return !is_number_uncommitted &&
           (marks.connection_number.IsSet() ? marks.connection_number <= connection_number
                                            : marks.flow_tag == GetFlowTag());
  }

  // For any CPU. The copy is valid only if IsUnchangedSince() then accepts it.
  void StartRead(SessionHeader& copy) const {
    const uint16_t first_version = tunnel::LoadShared(version);
    copy = *this;
    copy.version = first_version & ~1;
  }
  bool IsUnchangedSince(const SessionHeader& copy) const {
    tunnel::PreventReordering();
    return tunnel::LoadShared(version) == copy.version;
  }
};
static_assert(sizeof(SessionHeader) == 32 && sizeof(Session) == 96);

}  // namespace shardnat::nat
