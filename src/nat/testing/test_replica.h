#pragma once

#include <deque>
#include <vector>

#include "nat/session_replica.h"
#include "nat/snapshot_scan.h"
#include "nat/testing/test_pool.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::nat {

inline constexpr Ipv4Address kExamplePublicAddress = Ipv4Address::FromOctets(198, 18, 0, 0);

// Returns distinct TCP flows of `tenant` to `remote`. Each VM has 65,536 consecutive numbers.
packet::FlowKey MakeExampleFlow(uint32_t number, uint32_t tenant = 1,
                                Endpoint remote = packet::kExampleServer);

// A TCP session of MakeExampleFlow(number), with a public endpoint of its own.
Session MakeExampleSession(uint32_t number);

// A replica whose log the test delivers and commits. No fast path translates its packets, and its
// hosts answer each query at once.
class TestReplica : private SessionDelegate,
                    private TestPool,
                    public VmProber,
                    public SessionReplica {
 public:
  explicit TestReplica(const Settings& settings, uint8_t prefix_length = 32, Time now = {},
                       FlowEventSink* flow_events = nullptr, uint32_t capacity = kDefaultCapacity)
      : TestPool(capacity),
        SessionReplica(settings, {kExamplePublicAddress, prefix_length},
                       Random(now.time_since_epoch().count()), now, *this, pool, flow_events) {}

  const TestPool& GetPool() const { return *this; }
  uint64_t AppendRecord(Bytes record) override;
  void HandleSessionConfirmed(Time /*now*/, Session& /*session*/, bool /*is_new*/) override {
    ++confirmed_count;
  }
  void HandleSessionRemoved(Time /*now*/, SessionId /*id*/, const Session& /*session*/) override {
    ++removed_count;
  }

  // Adds the next chunk of `scan` to `unsent_records`.
  void AppendChunk(Time now, SnapshotScan& scan, size_t chunk_size);
  // Applies `unsent_records` to `receiver`, which must accept them.
  void SendRecords(Time now, TestReplica& receiver);
  // Discards `unsent_records` and applies a whole snapshot to the empty `receiver`.
  void SendSnapshot(Time now, TestReplica& receiver);
  void CommitLog(Time now) { logger().HandleCommit(now, last_log_index); }
  Time Poll(Time now);
  // Polls until no timer is due.
  void RunTimers(Time now);

  std::deque<packet::PacketBuffer> unsent_records;
  uint64_t last_log_index = 0;
  int confirmed_count = 0;
  int removed_count = 0;
  bool is_buddy_reporting = true;

 private:
  void SendReachabilityQuery(const Session& session, Duration /*idle_duration*/) override {
    ReachabilityChecks::RecordContact(session.last_packet_tick,
                                      *table().GetSession(table().GetId(session)));
  }
};

}  // namespace shardnat::nat
