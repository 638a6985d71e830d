#pragma once

// The memory that a host's agent shares with its data path, which outlives it. Zero bytes are a
// host without VMs. The agent may be stopped or killed between any two instructions, so it takes no
// lock, and makes no change that a reader must wait for.
//
// The headers of this directory reach the tables through a `Memory`, which has:
//   template <typename Entry> Entry* GetEntry(uint32_t index)  Null if `index` is out of range.
//   void RunFlowCommand(FlowCommand& command)                  See flow_path.h.

#include <array>
#include <cstdint>

#include "base/mix_bits.h"
#include "host/datapath/counters.h"
#include "host/datapath/delivery_clocks.h"
#include "host/datapath/flow_entry.h"
#include "host/datapath/vm_limiter.h"
#include "tunnel/format.h"
#include "tunnel/siphash.h"

namespace shardnat::host {

// Increment it with every change of the memory or meaning of a table, of a FlowEntry or of an
// AgentEvent. An agent replaces the tables of another version with empty ones.
inline constexpr uint32_t kTableVersion = 6;

// A value with one writer. A reader sees parts of two values only if it outlasts two writes.
template <typename Value>
class DoubleBuffered {
 public:
  const Value& Get() const { return tunnel::GetElement(values_, tunnel::LoadShared(write_count_)); }
  // `fill(Value&)` replaces an outdated value.
  void Write(const auto& fill) {
    fill(tunnel::GetElement(values_, write_count_ + 1));
    tunnel::StoreShared(write_count_, write_count_ + 1);
  }

 private:
  uint64_t write_count_;
  std::array<Value, 2> values_;
};

struct VmKey {
  tunnel::AttachmentId id;
  tunnel::MacKey key;
  bool is_valid = false;

  bool operator==(const VmKey&) const = default;
};

struct VmSettings {
  AttachmentKey GetAttachmentKey() const {
    return MakeAttachmentKey(current.id.vm, current.id.move_counter);
  }
  bool operator==(const VmSettings&) const = default;

  VmKey current;   // Not valid if the attachment is rejected or needs a refresh.
  VmKey previous;  // Shards deliver under it until they have learned of the current one.
  Ipv4Address address;
  uint32_t share_index = 0;  // Of the FlowShare of `current`.
  // If set, it replaces the homes of the placement map. See tunnel::Redirect::is_home_group.
  SliceId home_group = tunnel::kAnySlice;
};

// A VM's position in its table. See FindVmSlot().
using VmSlot = uint32_t;
inline constexpr uint32_t kMaxVmCount = 16'384;
inline constexpr VmSlot kVmSlotCount = 2 * kMaxVmCount;
inline constexpr VmSlot kNoVmSlot = kVmSlotCount;

struct alignas(64) VmEntry {
  VmId vm;
  bool is_used;
  bool lacks_device;
  DoubleBuffered<VmSettings> settings;
  alignas(64) VmLimiter limiter;
};

// Each field is written atomically, and needs no consistency with another.
struct HostSettings {
  // Added to the machine's clock, it gives the send clock. See HostEnvironment.
  uint64_t send_clock_offset_ns = 0;
  uint64_t max_packet_age_ns = 0;
  uint64_t flow_hash_seed = 0;  // Secret, so that a VM cannot fill the chains of another.
  TokenIntervals token_intervals;
  uint32_t tunnel_mtu = 0;
  uint32_t max_flow_count_per_vm = 0;
  Endpoint listen;
  Endpoint first_slice_endpoint;  // Only on the BGP fabric. See tunnel::SliceAddresses.
  tunnel::PathIndex path{};
  bool is_importing = false;  // The agent needs AgentEvent::Kind::kPacketWithoutEntry.
};

// The router in use. It fits one word.
struct alignas(8) RouterChoice {
  enum class Mode : uint8_t {
    kWithoutCopies,
    kUncountedCopies,  // Before the first echo of any router.
    kCountedCopies,
  };

  Ipv4Address address;
  uint16_t port = 0;
  uint8_t id = 0;
  Mode mode = Mode::kWithoutCopies;
};
static_assert(sizeof(RouterChoice) == sizeof(uint64_t) && kMaxRouterCount == 256);

struct RouterRounds {
  uint32_t& GetDatagramCount(tunnel::Round recent_round) {
    return tunnel::GetElement(datagram_counts, recent_round);
  }

  tunnel::Round round;
  std::array<uint32_t, 4> datagram_counts;
};

// The homes of a placement::PlacementMap.
struct Placement {
  MapVersion version;  // 0 without a map.
  uint32_t bucket_count;
  tunnel::MacKey hash_key;
  std::array<SliceId, 1 << 17> homes;
};

// An entry's position, counted from 1.
using FlowIndex = uint32_t;
inline constexpr FlowIndex kNoFlow = 0;

inline constexpr uint32_t kMaxFlowCapacity = 1 << 24;

struct FlowTableHeader {
  uint32_t capacity;  // A power of two, and at least FlowCheckTimes::kCount.
  tunnel::CoarseTime last_scan_time;
  uint32_t highest_share_index;     // That has ever been used.
  alignas(64) uint32_t used_count;  // The highest index that has ever held an entry.
  uint32_t entry_count;
  uint32_t redirect_count;
  uint64_t free_list;  // The first index, below a count of changes.
};

struct HostEntry {
  HostSettings settings;
  uint64_t router_choice;  // A RouterChoice.
  uint32_t vm_count;       // At least the number of used VmEntry.
  // The data path raises `offered_map_version` to that of each delivery, and wakes the agent if
  // that is above `known_map_version`. The agent resets it.
  MapVersion known_map_version;
  MapVersion offered_map_version;
  FlowTableHeader flows;
  alignas(64) std::array<RouterRounds, kMaxRouterCount> routers;  // By id.
  DoubleBuffered<Placement> placement;
  DeliveryClocks delivery_clocks;
};

// One attachment's part of the flow table.
struct FlowShare {
  // Each VM has one for its attachment, and those of earlier ones stay for a while. Any excess
  // shares index 0.
  static constexpr uint32_t kCount = 4 * kMaxVmCount;

  AttachmentKey attachment;
  uint32_t entry_count;
  bool is_used;
};

struct alignas(64) FlowSlot {
  FlowEntry entry;
  FlowIndex next_index;  // In a bucket's chain, or in the free list.
  uint32_t revision;     // Odd while `entry` is being written.
  uint32_t share_index;
};
static_assert(sizeof(FlowSlot) == 128);

// Consecutive buckets. Each has the first index of a chain, and the lock of all its entries.
struct FlowBuckets {
  static constexpr uint32_t kCount = 512;
  static constexpr uint32_t kEntriesPerBucket = 2;
  static constexpr uint32_t kLockFlag = 1U << 31;

  std::array<uint32_t, kCount> words;
};

// When the agent has to look at consecutive entries. They are apart, so that its scan reads little.
struct FlowCheckTimes {
  static constexpr uint32_t kCount = FlowBuckets::kCount * FlowBuckets::kEntriesPerBucket;
  static constexpr tunnel::CoarseTime kAtOnce = 0;
  static constexpr tunnel::CoarseTime kNever = UINT32_MAX;

  std::array<tunnel::CoarseTime, kCount> times;
};

// A VM takes the first free one of its candidate slots. At most half of all slots are used.
inline constexpr uint32_t kVmSlotCandidateCount = 32;
constexpr VmSlot GetCandidateSlot(VmId vm, uint32_t candidate) {
  return (MixBits(MixBits(ToNumber(vm)) + candidate) >> 32) % kVmSlotCount;
}

template <typename Memory>
VmSlot FindVmSlot(Memory& memory, VmId vm) {
#pragma GCC unroll 1
  for (uint32_t candidate = 0; candidate < kVmSlotCandidateCount; ++candidate) {
    const VmSlot slot = GetCandidateSlot(vm, candidate);
    const auto* entry = memory.template GetEntry<VmEntry>(slot);
    if (entry != nullptr && tunnel::LoadShared(entry->is_used) && entry->vm == vm) return slot;
  }
  return kNoVmSlot;
}

}  // namespace shardnat::host
