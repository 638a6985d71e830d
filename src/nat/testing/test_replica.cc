#include "nat/testing/test_replica.h"

#include "base/check.h"

namespace shardnat::nat {

packet::FlowKey MakeExampleFlow(uint32_t number, uint32_t tenant, Endpoint remote) {
  const Endpoint inside{{packet::kExampleVm.address.value + (number >> 16)},
                        static_cast<uint16_t>(number)};
  return {TenantId{tenant}, packet::Protocol::kTcp, inside, remote};
}

Session MakeExampleSession(uint32_t number) {
  const packet::FlowKey flow = MakeExampleFlow(number);
  return Session{{.tenant = flow.tenant,
                  .inside_address = flow.inside.address,
                  .remote_address = flow.remote.address,
                  .public_address = {kExamplePublicAddress.value + (number >> 16)},
                  .inside_port = flow.inside.port,
                  .remote_port = flow.remote.port,
                  .public_port = static_cast<uint16_t>(number)}};
}

uint64_t TestReplica::AppendRecord(Bytes record) {
  unsent_records.emplace_back(record.begin(), record.end());
  return ++last_log_index;
}

void TestReplica::AppendChunk(Time now, SnapshotScan& scan, size_t chunk_size) {
  packet::PacketBuffer& chunk = unsent_records.emplace_back(chunk_size);
  chunk.resize(scan.ReadChunk(now, chunk));
}

void TestReplica::SendRecords(Time now, TestReplica& receiver) {
  receiver.applier().PrefetchRecords(
      std::vector<Bytes>(unsent_records.begin(), unsent_records.end()));
  for (const packet::PacketBuffer& record : unsent_records) {
    const absl::Status status = receiver.applier().ApplyRecord(now, record);
    SHARDNAT_CHECK(status.ok());
  }
  unsent_records.clear();
}

void TestReplica::SendSnapshot(Time now, TestReplica& receiver) {
  constexpr size_t kChunkSize = 1280;
  unsent_records.clear();
  for (SnapshotScan scan(*this); !scan.IsFinished();) {
    AppendChunk(now, scan, kChunkSize);
    SendRecords(now, receiver);
  }
}

Time TestReplica::Poll(Time now) {
  const Time deadline = table().EndDueQuarantines(now);
  if (!table().IsOwned()) return deadline;
  if (is_buddy_reporting) expiry().RecordBuddyReport(logger().GetCommitIndex());
  return std::min({deadline, expiry().RunTimers(now, *this), expiry().SendQueries(now, *this),
                   logger().Poll(now)});
}

void TestReplica::RunTimers(Time now) {
  while (Poll(now) <= now) {
  }
}

}  // namespace shardnat::nat
