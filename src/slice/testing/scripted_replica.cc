#include "slice/testing/scripted_replica.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/concatenate.h"
#include "packet/responses.h"

namespace shardnat::slice {
namespace {

constexpr placement::Bucket kBucketCount = 3;
constexpr Duration kLease = 10s;

}  // namespace

Ipv4Prefix GetPrefix(SliceId id) {
  return {Ipv4Address::FromOctets(198, 18, 0, 4 * ToNumber(id)), 30};
}

placement::MapPointer MakeUniformMap(MapVersion version, SliceId home,
                                     const std::vector<SliceId>& sorted_holders) {
  placement::PlacementMap::Contents contents{.version = version};
  for (const SliceId id : {kSliceA, kSliceB, kSliceC}) {
    contents.slices.push_back({id, GetPrefix(id), 1});
  }
  for (placement::Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
    contents.homes.push_back(home);
    for (const SliceId holder : sorted_holders) contents.holdings.push_back({bucket, holder});
  }
  return placement::PlacementMap::Create(std::move(contents)).value();
}

packet::PacketSpec MakeSegment(uint8_t tcp_flags, uint16_t inside_port) {
  const uint32_t sequence = (tcp_flags & packet::tcp::kSyn) != 0 ? 0 : 1;
  return {.source = {kInside.address, inside_port},
          .destination = kRemote,
          .tcp_flags = tcp_flags,
          .sequence = sequence,
          .ack = sequence};
}

packet::PacketSpec MakeDatagram(std::string payload) {
  return {.protocol = packet::Protocol::kUdp,
          .source = kInside,
          .destination = kRemote,
          .payload = std::move(payload)};
}

ScriptedReplica::ScriptedReplica(SliceId id, const Settings& settings, uint32_t fast_path_capacity,
                                 store::SliceKind kind)
    : tables(fastpath::TableSet::Allocate(
          {.session_capacity = fast_path_capacity, .vm_capacity = 1024, .slice_capacity = 3},
          random, arena)),
      fast_slice(tables, pool, id, GetPrefix(id)),
      slice(id, GetPrefix(id), settings, kLease, Random(ToNumber(id)), now, *this, nullptr,
            fast_slice, kind),
      id_(id) {
  slice.SetMap(MakeUniformMap(1, kSliceA));
}

void ScriptedReplica::StartOwning(replication::OwnershipCause cause) {
  slice.StartOwning(now, cause == replication::OwnershipCause::kCreation ? 1 : 2, cause, log);
}

void ScriptedReplica::CommitLog(ScriptedReplica* buddy) {
  for (const std::vector<uint8_t>& record : std::exchange(log.unsent_records, {})) {
    if (buddy != nullptr)
      SHARDNAT_CHECK(buddy->slice.ApplyRecord(buddy->now, record, /*position=*/0).ok());
  }
  log.commit_index = log.last_index;
  slice.HandleCommit(now, log.commit_index);
  RunFor();
}

void ScriptedReplica::InstallSnapshot(ScriptedReplica& owner) {
  slice.StartStaging(now);
  for (const auto reader = owner.slice.StartSnapshot(); !reader->IsFinished();) {
    std::array<uint8_t, replication::kMaxRecordSize> chunk;
    const size_t size = reader->ReadChunk(owner.now, chunk);
    SHARDNAT_CHECK(slice.ApplySnapshotChunk(now, {chunk.data(), size}).ok());
  }
  slice.InstallStaging(now);
}

void ScriptedReplica::RunFor(Duration duration) {
  const Time end = now + duration;
  while (now <= end) {
    if (has_idle_buddy) PullIdleBuddysReport();
    now = std::max(now, slice.Poll(now, InputState::kDrained));
  }
  now = end;
}

void ScriptedReplica::RunAndCommit(Duration duration) {
  for (const Time end = now + duration; now < end; CommitLog()) RunFor(100ms);
}

void ScriptedReplica::PullIdleBuddysReport() {
  constexpr store::ReplicaId kPeer{};
  fast_slice.Poll(now, kPeer, [&](Bytes request) {
    if (!idle_buddy_) idle_buddy_ = std::make_unique<ScriptedReplica>(id_);
    idle_buddy_->fast_slice.HandleMessage(now, kPeer, request, [&](Bytes report) {
      fast_slice.HandleMessage(now, kPeer, report, [](Bytes /*reply*/) {});
    });
  });
}

void ScriptedReplica::ReceivePacket(nat::Direction direction, PacketHeader header, Bytes packet) {
  header.slice = id_;
  log.confirmation_time = std::max(log.confirmation_time, now - kLease / 2);
  packet::PacketBuffer copy(packet.begin(), packet.end());
  slice.HandlePacket(now, direction, header, copy);
}

void ScriptedReplica::ReceiveFromVm(const packet::PacketSpec& spec, PacketHeader header) {
  if (spec.protocol != packet::Protocol::kTcp && !header.marks.IdentifiesFlow())
    header.marks.flow_tag = kDatagramTag;
  ReceivePacket(nat::Direction::kOutbound, header, packet::BuildPacket(spec));
}

void ScriptedReplica::ReceiveCloseNotice(VmId vm, TenantId tenant, Endpoint inside) {
  const tunnel::AttachmentMessage sender{{.vm = vm, .tenant = tenant}, inside.address};
  const tunnel::CloseNotice notice{.remote_address = kRemote.address,
                                   .inside_port = inside.port,
                                   .remote_port = kRemote.port,
                                   .protocol = ToNumber(packet::Protocol::kTcp)};
  slice.HandleMessage(now, {.topic = tunnel::Topic::kCloseNotices},
                      ConcatenateBytes(wire::EncodeRecord(sender), wire::EncodeRecord(notice)));
}

void ScriptedReplica::AnswerReachabilityQueries() {
  for (packet::StoredPacket& delivery : std::exchange(deliveries, {})) {
    const packet::PacketView query = delivery.GetView();
    if (!packet::IsIcmpError(query, packet::IcmpError::kReachabilityQuery)) {
      deliveries.push_back(std::move(delivery));
      continue;
    }
    packet::ResponseBuffer buffer;
    ReceivePacket(nat::Direction::kOutbound, {kVm, kTenant},
                  packet::BuildReachabilityMessage(
                      packet::IcmpError::kReachabilityAnswer,
                      {kTenant, query.flow_protocol, query.flow_destination, query.flow_source},
                      id_, buffer));
  }
}

void ScriptedReplica::ReceiveReply(uint8_t tcp_flags) {
  packet::PacketSpec spec = MakeSegment(tcp_flags);
  spec.source = kRemote;
  spec.destination = egress.back().GetView().flow_source;
  spec.ack = 1;
  ReceivePacket(nat::Direction::kInbound, {}, packet::BuildPacket(spec));
}

void ScriptedReplica::ReceiveLookup(ScriptedReplica& sender) {
  SHARDNAT_CHECK(!sender.lookups.empty() && sender.lookups.front().header.slice == id_);
  const Lookup lookup = std::move(sender.lookups.front());
  sender.lookups.pop_front();
  ReceivePacket(nat::Direction::kOutbound, lookup.header, lookup.packet);
}

void ScriptedReplica::ReceiveMessages(ScriptedReplica& sender) {
  for (const Message& message : std::exchange(sender.messages, {})) {
    if (message.destination == id_) {
      slice.HandleMessage(now, message.header, message.bytes);
    } else {
      sender.messages.push_back(message);
    }
  }
  RunFor();
}

uint64_t ScriptedReplica::GetRefusalCount(Refusal reason) const {
  return slice.GetStatus().refusals.Get(reason);
}

void ScriptedReplica::ReleaseBuckets(MapVersion /*version*/,
                                     std::span<const placement::Bucket> buckets) {
  released_buckets.assign(buckets.begin(), buckets.end());
}

}  // namespace shardnat::slice
