#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "fastpath/vm_writer.h"
#include "packet/testing/packet_builder.h"
#include "quota/testing/fake_log.h"
#include "slice/fast_slice.h"
#include "slice/slice.h"
#include "wire/records.h"

namespace shardnat::slice {

inline constexpr SliceId kSliceA{0};
inline constexpr SliceId kSliceB{1};
inline constexpr SliceId kSliceC{2};
inline constexpr TenantId kTenant{1};
inline constexpr VmId kVm{1};
inline constexpr tunnel::FlowTag kDatagramTag = 1;  // The default of ReceiveFromVm().
inline constexpr Endpoint kInside{Ipv4Address::FromOctets(10, 0, 0, 2), 40'000};
inline constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};

Ipv4Prefix GetPrefix(SliceId slice);

// A map of the slices A, B and C in which every bucket has the same home and previous holders.
placement::MapPointer MakeUniformMap(MapVersion version, SliceId home,
                                     const std::vector<SliceId>& sorted_holders = {});

// Packets from kInside to kRemote.
packet::PacketSpec MakeSegment(uint8_t tcp_flags, uint16_t inside_port = kInside.port);
packet::PacketSpec MakeDatagram(std::string payload = "");

// A real Slice whose log, ownership and input a test controls step by step.
class ScriptedReplica : private SliceOutput {
 public:
  struct Lookup {
    PacketHeader header;
    packet::PacketBuffer packet;
  };

  struct Message {
    SliceId destination{};
    tunnel::TopicHeader header;
    std::vector<uint8_t> bytes;
  };

  // Starts as a buddy, with map version 1, in which A is the home.
  explicit ScriptedReplica(SliceId id, const Settings& settings = {},
                           uint32_t fast_path_capacity = 1 << 18,
                           store::SliceKind kind = store::SliceKind::kNative);

  void StartOwning(replication::OwnershipCause cause = replication::OwnershipCause::kCreation);
  // Commits the log, after applying its new records to `buddy` if that is not null.
  void CommitLog(ScriptedReplica* buddy = nullptr);
  void InstallSnapshot(ScriptedReplica& owner);
  // Polls at once, and then at every deadline within `duration`.
  void RunFor(Duration duration = 0s);
  // The same, with a CommitLog() every 100 ms.
  void RunAndCommit(Duration duration);

  void ReceiveFromVm(const packet::PacketSpec& spec,
                     PacketHeader header = {.vm = kVm, .tenant = kTenant});
  // From the host of `vm`, for its unnumbered TCP connection from `inside` to kRemote.
  void ReceiveCloseNotice(VmId vm = kVm, TenantId tenant = kTenant, Endpoint inside = kInside);
  // Removes the reachability queries from `deliveries`, and answers them as the host of kVm does.
  void AnswerReachabilityQueries();
  // Receives a segment that answers the last packet in `egress`.
  void ReceivePacket(nat::Direction direction, PacketHeader header, Bytes packet);
  void ReceiveReply(uint8_t tcp_flags);
  // Takes the oldest of `sender.lookups`, which must be addressed to this slice.
  void ReceiveLookup(ScriptedReplica& sender);
  // Takes those of `sender.messages` that are addressed to this slice, and then polls.
  void ReceiveMessages(ScriptedReplica& sender);

  uint64_t GetRefusalCount(Refusal reason) const;

  Time now;
  quota::FakeLog log;
  bool has_lease = true;
  fastpath::VmLocation vm_location;  // Of every VM.
  Random random{1};
  nat::Arena arena;
  fastpath::TableSet tables;
  fastpath::VmWriter vm_writer{tables, 0, [this](VmId /*vm*/) { return vm_location; }};
  nat::SessionPool pool{tables.GetSessionMemory(), tables.GetBlockMemory(0), 0, vm_writer};
  FastSlice fast_slice;
  Slice slice;
  // If so, it gets the activity reports of a buddy that translates nothing.
  bool has_idle_buddy = true;

  // What the slice has sent.
  std::vector<packet::StoredPacket> egress;
  std::vector<packet::StoredPacket> deliveries;
  std::deque<Lookup> lookups;
  std::vector<Message> messages;
  std::vector<tunnel::Redirect> redirects;
  std::vector<std::vector<tunnel::CloseNotice>> close_acks;  // One element for each poll with acks.
  std::vector<nat::Direction> returned_directions;
  MapVersion requested_version = 0;
  std::vector<placement::Bucket> released_buckets;

 private:
  void PullIdleBuddysReport();

  Time GetTime() const override { return now; }
  bool HasLease(Time /*now*/) const override { return has_lease; }
  void SendEgress(Bytes packet, tunnel::TransitHistory /*history*/) override {
    egress.emplace_back(packet::ParsePacket(packet));
  }
  void SendDelivery(VmId /*vm*/, TenantId /*tenant*/, Bytes packet,
                    tunnel::TransitHistory /*history*/) override {
    deliveries.emplace_back(packet::ParsePacket(packet));
  }
  void SendRedirect(const tunnel::Redirect& redirect) override { redirects.push_back(redirect); }
  void SendCloseAcks(std::span<const tunnel::CloseAck> acks) override {
    std::vector<tunnel::CloseNotice>& notices = close_acks.emplace_back();
    for (const tunnel::CloseAck& ack : acks) notices.push_back(ack.notice);
  }
  void SendLookup(const PacketHeader& header, Bytes packet) override {
    lookups.push_back({header, {packet.begin(), packet.end()}});
  }
  void SendMessage(SliceId destination, tunnel::Topic topic, Bytes message) override {
    messages.push_back({destination, {id_, topic}, {message.begin(), message.end()}});
  }
  void ReturnPacket(nat::Direction direction, const PacketHeader& /*header*/,
                    Bytes /*packet*/) override {
    returned_directions.push_back(direction);
  }
  void RequestMap(MapVersion version) override { requested_version = version; }
  void ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) override;

  SliceId id_;
  std::unique_ptr<ScriptedReplica> idle_buddy_;
};

}  // namespace shardnat::slice
