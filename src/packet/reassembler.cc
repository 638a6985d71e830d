#include "packet/reassembler.h"

#include <algorithm>
#include <array>

#include "packet/checksum.h"

namespace shardnat::packet {
namespace {

using Fragments = std::map<size_t, StoredPacket>;

constexpr size_t kOverheadPerFragment = 512;
// Enough for the largest packet at an MTU of 280.
constexpr size_t kMaxFragmentCount = 256;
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

// Returns nothing if the complete set `fragments` does not form a valid packet.
std::optional<StoredPacket> JoinFragments(const Fragments& fragments, size_t data_size) {
  const PacketView first = fragments.begin()->second.GetView();
  if (first.ip_header_size + data_size > ipv4::kMaxPacketSize) return std::nullopt;
  std::vector<uint8_t> bytes(first.ip_header_size + data_size);
  std::copy_n(first.bytes.begin(), first.ip_header_size, bytes.begin());
  const bool is_ecn_capable = (first.bytes[ipv4::kTosOffset] & ipv4::kEcnMask) != 0;
  size_t largest_size = 0;
  for (const auto& [offset, stored] : fragments) {
    const PacketView fragment = stored.GetView();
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

}  // namespace

std::string_view GetName(FragmentDrop reason) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"fragment_timeout", "fragment_memory_limit", "fragment_duplicate", "fragment_invalid"});
  static_assert(kNames.size() == ToNumber(FragmentDrop::kCount));
  return kNames[ToNumber(reason)];
}

std::optional<StoredPacket> Reassembler::AddFragment(Time now, FragmentAccount account,
                                                     uint64_t sender, const PacketView& fragment) {
  const auto entry =
      FindOrAddPacket(now,
                      {sender, fragment.GetSourceAddress(), fragment.GetDestinationAddress(),
                       fragment.GetIpId(), fragment.flow_protocol},
                      account);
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
  partial.fragments.emplace(fragment.GetFragmentOffset(), fragment);
  partial.received_data_size += fragment.GetTransportBytes().size();

  const PacketView last = partial.fragments.rbegin()->second.GetView();
  if (!last.HasMoreFragments() && GetDataEnd(last) == partial.received_data_size) {
    std::optional<StoredPacket> packet =
        JoinFragments(partial.fragments, partial.received_data_size);
    if (!packet) drops_.Add(FragmentDrop::kInvalid, partial.fragments.size());
    ErasePacket(entry);
    return packet;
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
    if (entry->second.deadline > now) return entry;
    DiscardPacket(entry, FragmentDrop::kTimeout);
  }
  PartialPacket partial{.deadline = now + settings_.timeout,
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
  packets_.erase(entry);
}

}  // namespace shardnat::packet
