// The cost of one slice without sockets, links or the log's transport. It includes copying each
// packet into a receive buffer.

#include <benchmark/benchmark.h>

#include "base/check.h"
#include "base/concatenate.h"
#include "fastpath/vm_writer.h"
#include "packet/checksum.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

using packet::tcp::kAck;
using packet::tcp::kSyn;

constexpr size_t kBatchSize = 128;
constexpr uint32_t kTenantCount = 256;
constexpr uint32_t kSessionCount = 49'152;  // One slice's share of 12 million, rounded.

struct FastPath {
  Random random{1};
  nat::Arena arena;
  fastpath::TableSet tables = fastpath::TableSet::Allocate({}, random, arena);
  fastpath::VmWriter vm_writer{tables, 0, [](VmId /*vm*/) { return fastpath::VmLocation(); }};
  nat::SessionPool pool{tables.GetSessionMemory(), tables.GetBlockMemory(0), 0, vm_writer};
  FastSlice slice{tables, pool, kSliceA, GetPrefix(kSliceA)};
};

// An owner whose log records are applied to its buddy at once.
class ReplicaPair : private SliceOutput, private quota::FakeLog {
 public:
  struct Flow {
    uint32_t index = 0;
    Endpoint public_endpoint;
  };

  ReplicaPair() {
    owner_.SetMap(map_);
    owner_.StartOwning(now_, 1, replication::OwnershipCause::kCreation, *this);
  }

  // Sends one segment on each of `flows`, commits, and checks that all were translated.
  void SendSegments(std::span<Flow, kBatchSize> flows, nat::Direction direction,
                    uint8_t tcp_flags) {
    packet::PacketSpec spec = MakeSegment(tcp_flags);
    spec.ack = 1;
    if (direction == nat::Direction::kInbound) spec.source = kRemote;
    const packet::PacketBuffer segment = packet::BuildPacket(spec);
    untranslated_flows_ = flows;
    for (const Flow& flow : flows) {
      buffer_ = segment;
      uint8_t* bytes = buffer_.data();
      if (direction == nat::Direction::kOutbound) {
        Store16(bytes + packet::ipv4::kMinHeaderSize, GetInsidePort(flow));
      } else {
        Store32(bytes + packet::ipv4::kDestinationOffset, flow.public_endpoint.address.value);
        Store16(bytes + packet::ipv4::kMinHeaderSize + packet::kDestinationPortOffset,
                flow.public_endpoint.port);
        packet::StoreIpChecksum(bytes);
      }
      owner_.HandlePacket(now_, direction, {kVm, TenantId{flow.index % kTenantCount}}, buffer_);
    }
    commit_index = last_index;
    owner_.HandleCommit(now_, commit_index);
    SHARDNAT_CHECK(untranslated_flows_.empty());
  }

  void OpenFlows(std::span<Flow, kBatchSize> flows) {
    for (Flow& flow : flows) flow.index = opened_count_++;
    SendSegments(flows, nat::Direction::kOutbound, kSyn);
  }

  // One message for each flow, as if each had its own VM.
  void SendCloseNotices(std::span<const Flow, kBatchSize> flows) {
    for (const Flow& flow : flows) {
      const tunnel::AttachmentMessage sender{
          {.vm = kVm, .tenant = TenantId{flow.index % kTenantCount}}, kInside.address};
      const tunnel::CloseNotice notice{.remote_address = kRemote.address,
                                       .inside_port = GetInsidePort(flow),
                                       .remote_port = kRemote.port,
                                       .protocol = ToNumber(packet::Protocol::kTcp)};
      owner_.HandleMessage(
          now_, {.topic = tunnel::Topic::kCloseNotices},
          ConcatenateBytes(wire::EncodeRecord(sender), wire::EncodeRecord(notice)));
    }
    commit_index = last_index;
    owner_.HandleCommit(now_, commit_index);
  }

  void AdvanceTime(Duration duration) {
    confirmation_time = now_ += duration;
    constexpr store::ReplicaId kPeer{};
    owner_path_.slice.Poll(now_, kPeer, [&](Bytes request) {
      buddy_path_.slice.HandleMessage(now_, kPeer, request, [&](Bytes report) {
        owner_path_.slice.HandleMessage(now_, kPeer, report, [](Bytes /*reply*/) {});
      });
    });
    for (Slice* replica : {&owner_, &buddy_}) {
      while (replica->Poll(now_, InputState::kDrained) <= now_) continue;
    }
  }

 private:
  static uint16_t GetInsidePort(const Flow& flow) {
    return flow.index / kTenantCount % UINT16_MAX + 1;
  }

  replication::LogIndex Append(Bytes record) override {
    SHARDNAT_CHECK(buddy_.ApplyRecord(now_, record, /*position=*/0).ok());
    return ++last_index;
  }
  void SendEgress(Bytes bytes, tunnel::TransitHistory) override {
    untranslated_flows_.front().public_endpoint = {{Load32(&bytes[packet::ipv4::kSourceOffset])},
                                                   Load16(&bytes[packet::ipv4::kMinHeaderSize])};
    untranslated_flows_ = untranslated_flows_.subspan(1);
  }
  void SendDelivery(VmId, TenantId, Bytes, tunnel::TransitHistory) override {
    untranslated_flows_ = untranslated_flows_.subspan(1);
  }
  Time GetTime() const override { return {}; }
  bool HasLease(Time) const override { return true; }
  void SendRedirect(const tunnel::Redirect&) override {}
  void SendLookup(const PacketHeader&, Bytes) override {}
  void SendMessage(SliceId, tunnel::Topic, Bytes) override {}
  void ReturnPacket(nat::Direction, const PacketHeader&, Bytes) override {}
  void RequestMap(MapVersion) override {}
  void ReleaseBuckets(MapVersion, std::span<const placement::Bucket>) override {}

  Time now_;
  placement::MapPointer map_ = MakeUniformMap(1, kSliceA);
  FastPath owner_path_;
  FastPath buddy_path_;
  Slice owner_{kSliceA, map_->slices()[0].prefix, {}, 10s, Random(1), now_, *this,
               nullptr, owner_path_.slice};
  Slice buddy_{kSliceA, map_->slices()[0].prefix, {}, 10s, Random(2), now_, *this,
               nullptr, buddy_path_.slice};
  packet::PacketBuffer buffer_;
  std::span<Flow> untranslated_flows_;
  uint32_t opened_count_ = 0;
};

void TranslateEstablishedPackets(benchmark::State& state) {
  ReplicaPair pair;
  std::array<ReplicaPair::Flow, kBatchSize> batch;
  std::vector<ReplicaPair::Flow> flows;
  while (flows.size() < kSessionCount) {
    pair.OpenFlows(batch);
    flows.insert(flows.end(), batch.begin(), batch.end());
    pair.AdvanceTime(1ms);  // A slice releases a limited number of first packets between two polls.
  }
  std::shuffle(flows.begin(), flows.end(), Random(3));
  size_t offset = 0;
  while (state.KeepRunningBatch(2 * kBatchSize)) {
    for (const auto direction : {nat::Direction::kOutbound, nat::Direction::kInbound}) {
      pair.SendSegments(std::span(flows).subspan(offset).first<kBatchSize>(), direction, kAck);
      offset = (offset + kBatchSize) % flows.size();
    }
  }
}

// At 1,600 connections per simulated second, which is one slice's share of 400,000.
void OpenAndCloseConnections(benchmark::State& state) {
  ReplicaPair pair;
  std::array<ReplicaPair::Flow, kBatchSize> batch;
  while (state.KeepRunningBatch(kBatchSize)) {
    pair.OpenFlows(batch);
    pair.SendCloseNotices(batch);
    pair.AdvanceTime(80ms);
  }
}

void PollIdleReplicas(benchmark::State& state) {
  ReplicaPair pair;
  while (state.KeepRunning()) pair.AdvanceTime(1us);
}

BENCHMARK(TranslateEstablishedPackets);
BENCHMARK(OpenAndCloseConnections);
BENCHMARK(PollIdleReplicas);

}  // namespace
}  // namespace shardnat::slice
