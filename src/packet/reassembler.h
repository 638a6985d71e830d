#pragma once

#include <compare>
#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/counters.h"
#include "base/time.h"
#include "packet/packet_view.h"

namespace shardnat::packet {

// Why fragments were dropped. The counters count fragments.
enum class FragmentDrop : uint8_t {
  kTimeout,
  kMemoryLimit,
  kDuplicate,
  kInvalid,
  kWrongChecksum,
  kAmbiguous,
  kCount
};
std::string_view GetName(FragmentDrop reason);

struct ReassemblerSettings {
  Duration timeout = 5s;
  // The limits include the bookkeeping of each fragment.
  size_t max_bytes_per_account = 1 << 20;
  size_t max_total_bytes = 4 << 20;
};

// What the memory of an incomplete packet is charged to.
struct FragmentAccount {
  enum class Kind : uint8_t {
    kRemoteAddress,  // Of a reply that has not matched a session. Anyone can forge many of these.
    kTenant,
  };

  Kind kind = Kind::kTenant;
  uint32_t id = 0;

  auto operator<=>(const FragmentAccount&) const = default;
};

// Reassembles IP fragments that arrive in any order, so that a packet is looked up and translated
// once and as a whole. Overlapping fragments discard their packet.
//
// An IP ID does not identify a packet: it wraps, and Linux counts it for each socket (RFC 4963).
// So the transport checksum must be right, and an incomplete packet expires early if many other
// fragments with its addresses and protocol overtake it.
//
// Memory is charged to accounts. At an account's limit its own oldest packet is discarded, and at
// the total limit that of the largest account, so a flood displaces only itself. There, remote
// addresses together count as larger than any tenant while they exceed one account's limit.
class Reassembler {
 public:
  explicit Reassembler(const ReassemblerSettings& settings = {}) : settings_(settings) {}

  // Adds `fragment`, whose kind is kFragment. Returns the whole, valid packet if this completes it.
  // Only fragments with the same `sender` are joined: the VM's id, or 0 for replies. A packet is
  // charged to the first tenant that is given as the `account` of one of its fragments.
  //
  // `flow_id` is empty if the fragment may belong to several flows. UDP without a checksum is
  // joined only from fragments that all have the same `flow_id`. `age` is how long the fragment has
  // already been in the gateway. `is_copy` says whether it is a replayed copy, and is set if any
  // fragment of the returned packet was.
  std::optional<StoredPacket> AddFragment(Time now, FragmentAccount account, uint64_t sender,
                                          const PacketView& fragment,
                                          std::optional<uint16_t> flow_id = 0, Duration age = 0s,
                                          bool* is_copy = nullptr);

  struct WaitingFragment {
    FragmentAccount account;
    uint64_t sender;
    Time first_arrival_time;  // The earliest among its packet's fragments.
    bool is_copy;             // Any of them is.
    PacketView view;
  };
  // Removes the packets that first arrived after `min_time`, and passes their fragments to `take`,
  // oldest first. Leaves the older packets if there are more than `max_fragment_count` fragments.
  void TakeRecentPackets(Time min_time, size_t max_fragment_count,
                         absl::FunctionRef<void(const WaitingFragment&)> take);

  // Discards a bounded number of expired packets, and returns the time of the next call.
  Time Poll(Time now);

  size_t GetByteCount() const { return remote_addresses_.byte_count + tenants_.byte_count; }
  const Counters<FragmentDrop>& GetDropCounters() const { return drops_; }

 private:
  // The packets that only their IP IDs distinguish.
  struct IdSpace {
    uint64_t sender;
    Ipv4Address source;
    Ipv4Address destination;
    Protocol protocol;

    auto operator<=>(const IdSpace&) const = default;
  };

  struct IdSpaceUsage {
    size_t partial_packet_count = 0;
    uint64_t fragment_count = 0;
  };

  struct Key {
    IdSpace id_space;
    uint16_t ip_id;

    auto operator<=>(const Key&) const = default;
  };

  struct PartialPacket {
    Time deadline;
    Time first_arrival_time = kNever;
    FragmentAccount account;
    std::map<size_t, StoredPacket> fragments;  // By offset.
    uint64_t last_fragment_number = 0;         // In its IdSpace.
    std::optional<uint16_t> flow_id;           // Set if all fragments have this one.
    bool has_copy = false;
    size_t received_data_size = 0;
    size_t byte_count = 0;
    std::list<Key>::iterator arrival_position;
    std::list<Key>::iterator account_position;
  };
  using PartialPackets = std::map<Key, PartialPacket>;

  struct Account {
    size_t byte_count = 0;
    std::list<Key> arrival_order;
  };

  // The accounts of one kind.
  struct AccountGroup {
    size_t byte_count = 0;
    std::set<std::pair<size_t, FragmentAccount>> by_byte_count;
  };

  PartialPackets::iterator FindOrAddPacket(Time now, const Key& key, FragmentAccount account);
  void AddToAccount(PartialPackets::iterator entry, FragmentAccount account);
  void RemoveFromAccount(const PartialPacket& partial);
  void SetAccountByteCount(FragmentAccount account, size_t byte_count);
  void EnforceLimits(FragmentAccount account);
  void DiscardPacket(PartialPackets::iterator entry, FragmentDrop reason);
  void ErasePacket(PartialPackets::iterator entry);

  ReassemblerSettings settings_;
  PartialPackets packets_;
  std::list<Key> arrival_order_;
  std::map<IdSpace, IdSpaceUsage> id_spaces_;
  std::map<FragmentAccount, Account> accounts_;
  AccountGroup remote_addresses_;
  AccountGroup tenants_;
  Counters<FragmentDrop> drops_;
};

}  // namespace shardnat::packet
