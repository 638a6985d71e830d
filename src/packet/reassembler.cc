#include "packet/reassembler.h"

#include <algorithm>
#include <array>

#include "packet/checksum.h"
#include "packet/fragmenter.h"

namespace shardnat::packet {
namespace {

using Fragments = std::map<size_t, StoredPacket>;

constexpr size_t kOverheadPerFragment = 512;
// Enough for the largest packet at an MTU of 280.
constexpr size_t kMaxFragmentCount = 256;
// Between two fragments of one packet, in fragments of its IdSpace. It is Linux's ipfrag_max_dist.
constexpr uint64_t kMaxFragmentDistance = 64;
constexpr int kMaxExpiredPacketsPerPoll = 32;

size_t GetDataEnd(const PacketView& fragment) {
  return fragment.GetFragmentOffset() + fragment.GetTransportBytes().size();
}

bool IsDuplicate(const Fragments& fragments, const PacketView& fragment) {
  const auto existing = fragments.find(fragment.GetFragmentOffset());
  return existing != fragments.end() &&
         AsStringView(existing->second.GetView().GetTransportBytes()) ==
             AsStringView(fragment.GetTransportBytes());
}

bool CanPrecede(const PacketView& earlier, const PacketView& later) {
  return earlier.HasMoreFragments() && GetDataEnd(earlier) <= later.GetFragmentOffset();
}

bool CanInsert(const Fragments& fragments, const PacketView& fragment) {
  const auto next = fragments.lower_bound(fragment.GetFragmentOffset());
  return fragments.size() < kMaxFragmentCount &&
         (next == fragments.end() || CanPrecede(fragment, next->second.GetView())) &&
         (next == fragments.begin() || CanPrecede(std::prev(next)->second.GetView(), fragment));
}

// False for UDP whose first fragment is missing. `fragments` must not be empty.
bool HasChecksum(const Fragments& fragments) {
  const PacketView first = fragments.begin()->second.GetView();
  return first.flow_protocol != Protocol::kUdp ||
         (first.GetFragmentOffset() == 0 &&
          Load16(&first.GetTransportBytes()[udp::kChecksumOffset]) != 0);
}

// Returns nothing if the complete set `fragments` does not form a valid packet.
std::optional<StoredPacket> JoinFragments(const Fragments& fragments, size_t data_size) {
  const PacketView first = fragments.begin()->second.GetView();
  if (first.ip_header_size + data_size > ipv4::kMaxPacketSize) return std::nullopt;
  std::vector<uint8_t> bytes(first.ip_header_size + data_size);
  std::copy_n(first.bytes.begin(), first.ip_header_size, bytes.begin());
  const bool is_ecn_capable = (first.bytes[ipv4::kTosOffset] & ipv4::kEcnMask) != 0;
  const size_t min_header_size = GetLaterFragmentHeaderSize(first.bytes);
  size_t largest_size = 0;
  for (const auto& [offset, stored] : fragments) {
    const PacketView fragment = stored.GetView();
    // With options that its fragments lack, the packet would leave in many more than it came in.
    if (fragment.ip_header_size < min_header_size) return std::nullopt;
    const Bytes data = fragment.GetTransportBytes();
    std::copy(data.begin(), data.end(), &bytes[first.ip_header_size + offset]);
    largest_size = std::max(largest_size, fragment.bytes.size());
    // RFC 3168 section 5.3: a congestion mark on any fragment must not be lost.
    if ((fragment.bytes[ipv4::kTosOffset] & ipv4::kEcnMask) == ipv4::kEcnMask) {
      if (!is_ecn_capable) return std::nullopt;
      bytes[ipv4::kTosOffset] |= ipv4::kEcnMask;
    }
  }
  Store16(&bytes[ipv4::kLengthOffset], bytes.size());
  Store16(&bytes[ipv4::kFragmentFieldOffset], first.GetFragmentField() & ipv4::kDontFragment);
  StoreIpChecksum(bytes.data());
  PacketView view = ParsePacket(bytes);
  if (!view.IsValid()) return std::nullopt;
  view.fragment_size = largest_size;
  return StoredPacket(view);
}

// Returns why the result of JoinFragments() must be dropped, or nothing.
std::optional<FragmentDrop> FindDropReason(const std::optional<StoredPacket>& packet,
                                           bool is_of_one_flow) {
  if (!packet) return FragmentDrop::kInvalid;
  const PacketView view = packet->GetView();
  if (view.HasUdpTrailer()) return FragmentDrop::kInvalid;
  if (view.IsUdpWithoutChecksum()) {
    if (!is_of_one_flow) return FragmentDrop::kAmbiguous;
  } else if (ComputeTransportChecksum(view.bytes) != 0) {
    return FragmentDrop::kWrongChecksum;
  }
  return std::nullopt;
}

}  // namespace

std::string_view GetName(FragmentDrop reason) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"fragment_timeout", "fragment_memory_limit", "fragment_duplicate", "fragment_invalid",
       "fragment_wrong_checksum", "fragment_ambiguous"});
  static_assert(kNames.size() == ToNumber(FragmentDrop::kCount));
  return kNames[ToNumber(reason)];
}

std::optional<StoredPacket> Reassembler::AddFragment(Time now, FragmentAccount account,
                                                     uint64_t sender, const PacketView& fragment,
                                                     std::optional<uint16_t> flow_id, Duration age,
                                                     bool* is_copy) {
  const IdSpace id_space{sender, fragment.GetSourceAddress(), fragment.GetDestinationAddress(),
                         fragment.flow_protocol};
  const auto entry = FindOrAddPacket(now, {id_space, fragment.GetIpId()}, account);
  PartialPacket& partial = entry->second;
  if (IsDuplicate(partial.fragments, fragment)) {
    drops_.Add(FragmentDrop::kDuplicate);
    return std::nullopt;
  }
  if (!CanInsert(partial.fragments, fragment)) {
    drops_.Add(FragmentDrop::kInvalid);
    DiscardPacket(entry, FragmentDrop::kInvalid);
    return std::nullopt;
  }
  partial.flow_id =
      partial.fragments.empty() || partial.flow_id == flow_id ? flow_id : std::nullopt;
  partial.fragments.emplace(fragment.GetFragmentOffset(), fragment);
  partial.first_arrival_time = std::min(partial.first_arrival_time, now - age);
  partial.has_copy |= is_copy != nullptr && *is_copy;
  partial.received_data_size += fragment.GetTransportBytes().size();

  const PacketView last = partial.fragments.rbegin()->second.GetView();
  if (!last.HasMoreFragments() && GetDataEnd(last) == partial.received_data_size) {
    std::optional<StoredPacket> packet =
        JoinFragments(partial.fragments, partial.received_data_size);
    const std::optional<FragmentDrop> reason = FindDropReason(packet, partial.flow_id.has_value());
    if (!reason) {
      if (is_copy != nullptr) *is_copy = partial.has_copy;
      ErasePacket(entry);
      return packet;
    }
    if (reason == FragmentDrop::kAmbiguous) {
      DiscardPacket(entry, *reason);
      return std::nullopt;
    }
    // The others may remain of an older packet. Without `fragment`, the rest of its packet would
    // spoil the next one with this ID in turn.
    partial.fragments.erase(fragment.GetFragmentOffset());
    DiscardPacket(entry, *reason);
    return AddFragment(now, account, sender, fragment, flow_id, age, is_copy);
  }
  const size_t byte_count = fragment.bytes.size() + kOverheadPerFragment;
  if (account.kind > partial.account.kind) {
    RemoveFromAccount(partial);
    AddToAccount(entry, account);
  }
  partial.byte_count += byte_count;
  SetAccountByteCount(partial.account, accounts_[partial.account].byte_count + byte_count);
  EnforceLimits(partial.account);
  return std::nullopt;
}

void Reassembler::TakeRecentPackets(Time min_time, size_t max_fragment_count,
                                    absl::FunctionRef<void(const WaitingFragment&)> take) {
  std::vector<PartialPackets::iterator> entries;  // Newest first.
  size_t fragment_count = 0;
  for (auto key = arrival_order_.rbegin(); key != arrival_order_.rend(); ++key) {
    const auto entry = packets_.find(*key);
    // The next owner would not know that it is ambiguous, so only a checksum could protect it.
    if (!entry->second.flow_id && !HasChecksum(entry->second.fragments)) continue;
    fragment_count += entry->second.fragments.size();
    if (fragment_count > max_fragment_count) break;
    if (entry->second.first_arrival_time > min_time) entries.push_back(entry);
  }
  for (; !entries.empty(); entries.pop_back()) {
    const auto& [key, partial] = *entries.back();
    for (const auto& [offset, fragment] : partial.fragments) {
      take({partial.account, key.id_space.sender, partial.first_arrival_time, partial.has_copy,
            fragment.GetView()});
    }
    ErasePacket(entries.back());
  }
}

Time Reassembler::Poll(Time now) {
  for (int count = 0; count < kMaxExpiredPacketsPerPoll; ++count) {
    if (arrival_order_.empty()) return kNever;
    const auto oldest = packets_.find(arrival_order_.front());
    if (oldest->second.deadline > now) return oldest->second.deadline;
    DiscardPacket(oldest, FragmentDrop::kTimeout);
  }
  return now;
}

Reassembler::PartialPackets::iterator Reassembler::FindOrAddPacket(Time now, const Key& key,
                                                                   FragmentAccount account) {
  if (const auto entry = packets_.find(key); entry != packets_.end()) {
    const uint64_t number = ++id_spaces_[key.id_space].fragment_count;
    const uint64_t distance = number - std::exchange(entry->second.last_fragment_number, number);
    if (entry->second.deadline > now && distance <= kMaxFragmentDistance) return entry;
    DiscardPacket(entry, FragmentDrop::kTimeout);
  }
  IdSpaceUsage& usage = id_spaces_[key.id_space];
  ++usage.partial_packet_count;
  PartialPacket partial{.deadline = now + settings_.timeout,
                        .last_fragment_number = ++usage.fragment_count,
                        .arrival_position = arrival_order_.insert(arrival_order_.end(), key)};
  const auto entry = packets_.emplace(key, std::move(partial)).first;
  AddToAccount(entry, account);
  return entry;
}

void Reassembler::AddToAccount(PartialPackets::iterator entry, FragmentAccount account) {
  PartialPacket& partial = entry->second;
  Account& usage = accounts_[account];
  partial.account = account;
  partial.account_position = usage.arrival_order.insert(usage.arrival_order.end(), entry->first);
  SetAccountByteCount(account, usage.byte_count + partial.byte_count);
}

void Reassembler::RemoveFromAccount(const PartialPacket& partial) {
  Account& usage = accounts_[partial.account];
  SetAccountByteCount(partial.account, usage.byte_count - partial.byte_count);
  usage.arrival_order.erase(partial.account_position);
  if (usage.arrival_order.empty()) accounts_.erase(partial.account);
}

void Reassembler::SetAccountByteCount(FragmentAccount account, size_t byte_count) {
  AccountGroup& group =
      account.kind == FragmentAccount::Kind::kTenant ? tenants_ : remote_addresses_;
  const size_t old_byte_count = std::exchange(accounts_[account].byte_count, byte_count);
  group.byte_count = group.byte_count - old_byte_count + byte_count;
  group.by_byte_count.erase({old_byte_count, account});
  if (byte_count > 0) group.by_byte_count.emplace(byte_count, account);
}

void Reassembler::EnforceLimits(FragmentAccount account) {
  const auto discard_oldest = [&](FragmentAccount charged_account) {
    DiscardPacket(packets_.find(accounts_[charged_account].arrival_order.front()),
                  FragmentDrop::kMemoryLimit);
  };
  while (accounts_.contains(account) &&
         accounts_[account].byte_count > settings_.max_bytes_per_account) {
    discard_oldest(account);
  }
  while (GetByteCount() > settings_.max_total_bytes) {
    const bool is_remote_largest =
        tenants_.byte_count == 0 || remote_addresses_.byte_count > settings_.max_bytes_per_account;
    discard_oldest(
        (is_remote_largest ? remote_addresses_ : tenants_).by_byte_count.rbegin()->second);
  }
}

void Reassembler::DiscardPacket(PartialPackets::iterator entry, FragmentDrop reason) {
  drops_.Add(reason, entry->second.fragments.size());
  ErasePacket(entry);
}

void Reassembler::ErasePacket(PartialPackets::iterator entry) {
  RemoveFromAccount(entry->second);
  arrival_order_.erase(entry->second.arrival_position);
  const auto usage = id_spaces_.find(entry->first.id_space);
  if (--usage->second.partial_packet_count == 0) id_spaces_.erase(usage);
  packets_.erase(entry);
}

}  // namespace shardnat::packet
