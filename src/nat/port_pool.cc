#include "nat/port_pool.h"

#include <algorithm>
#include <bit>

namespace shardnat::nat {
namespace {

// A generation ends when it has this fraction of the address's unrestricted ports. The minimum, a
// fraction of all its ports, amortizes the clearing of the bitmap.
constexpr uint32_t kGenerationSizeDivisor = 4;
constexpr uint32_t kMinGenerationSizeDivisor = 256;
constexpr int kMaxDrawCount = 24;
constexpr int kMaxGuessCount = 6;

// Returns the position of the set bit of `bits` that has `rank` lower ones.
int SelectBit(uint64_t bits, uint32_t rank) {
  for (; rank > 0; --rank) bits &= bits - 1;
  return std::countr_zero(bits);
}

}  // namespace

// An address's last block and group count the offsets past its last port as unrestricted. No valid
// rank reaches them.
PortPool::PortPool(Arena& arena, const PortSpace& ports)
    : ports_per_address_(ports.GetPortsPerAddress()),
      blocks_per_address_((ports_per_address_ - 1) / kPortsPerBlock + 1),
      groups_per_address_((ports_per_address_ - 1) / kPortsPerGroup + 1) {
  AddAddresses(arena, ports.GetAddressCount());
}

void PortPool::AddAddresses(Arena& arena, uint32_t count) {
  const std::span<Block> blocks =
      arena.AllocateRandomAccessArray<Block>(size_t{count} * blocks_per_address_);
  for (size_t index = 0; index < count; ++index) {
    addresses_.push_back(
        {blocks.subspan(index * blocks_per_address_, blocks_per_address_), {ports_per_address_}});
  }
  group_counts_.resize(addresses_.size() * groups_per_address_, GroupCounts{kPortsPerGroup});
  total_counts_[true][ToNumber(PortState::kUnrestricted)] += count * ports_per_address_;
}

void PortPool::SetEnabled(uint32_t address_index, bool is_enabled) {
  Address& address = addresses_[address_index];
  for (size_t state = 0; state < kStateCount; ++state) {
    total_counts_[address.is_enabled][state] -= address.counts[state];
    total_counts_[is_enabled][state] += address.counts[state];
  }
  address.is_enabled = is_enabled;
}

uint64_t PortPool::Block::GetPortsInState(PortState state) const {
  return ((ToNumber(state) & 1) != 0 ? state_bits[0] : ~state_bits[0]) &
         ((ToNumber(state) & 2) != 0 ? state_bits[1] : ~state_bits[1]);
}

uint64_t PortPool::Block::GetLongUnrestrictedPorts() const {
  return GetPortsInState(PortState::kUnrestricted) & ~recent_ports[0] & ~recent_ports[1];
}

PortState PortPool::GetState(PortIndex port) const {
  const Location location = LocatePort(port);
  const auto& [low_bits, high_bits] = GetBlock(location).state_bits;
  const uint32_t shift = location.offset % kPortsPerBlock;
  return static_cast<PortState>((low_bits >> shift & 1) | (high_bits >> shift & 1) << 1);
}

PortState PortPool::SetState(PortIndex port, PortState state) {
  const Location location = LocatePort(port);
  const uint8_t old_number = ToNumber(GetState(port));
  const uint8_t new_number = ToNumber(state);
  auto& [low_bits, high_bits] = GetBlock(location).state_bits;
  if (((old_number ^ new_number) & 1) != 0) low_bits ^= location.GetMask();
  if (((old_number ^ new_number) & 2) != 0) high_bits ^= location.GetMask();
  const auto update_counts = [&](auto& counts) {
    --counts[old_number];
    ++counts[new_number];
  };
  update_counts(group_counts_[GetGroupIndex(location)]);
  Address& address = addresses_[location.address_index];
  update_counts(address.counts);
  update_counts(total_counts_[address.is_enabled]);
  if (state == PortState::kUnrestricted) MarkRecent(location);
  return static_cast<PortState>(old_number);
}

void PortPool::MarkRecent(Location location) {
  Address& address = addresses_[location.address_index];
  if (address.generation_port_count++ >=
      std::max(GetCount(PortState::kUnrestricted, location.address_index) / kGenerationSizeDivisor,
               ports_per_address_ / kMinGenerationSizeDivisor)) {
    address.generation_parity ^= 1;
    address.generation_port_count = 1;
    for (Block& block : address.blocks) block.recent_ports[address.generation_parity] = 0;
  }
  GetBlock(location).recent_ports[address.generation_parity] |= location.GetMask();
}

PortIndex PortPool::SelectPort(PortState state, uint32_t address_index, uint32_t rank) const {
  const auto skip_ports = [&](uint32_t count) {
    if (rank < count) return false;
    rank -= count;
    return true;
  };
  Location location{address_index, 0};
  while (skip_ports(group_counts_[GetGroupIndex(location)][ToNumber(state)])) {
    location.offset += kPortsPerGroup;
  }
  while (skip_ports(std::popcount(GetBlock(location).GetPortsInState(state)))) {
    location.offset += kPortsPerBlock;
  }
  return GetPort(location) + SelectBit(GetBlock(location).GetPortsInState(state), rank);
}

std::optional<PortIndex> PortPool::DrawFromBlock(Location location, uint64_t ports,
                                                 uint16_t bits) const {
  location.offset -= location.offset % kPortsPerBlock;
  const uint32_t remaining_count = ports_per_address_ - location.offset;
  if (remaining_count < kPortsPerBlock) ports &= (uint64_t{1} << remaining_count) - 1;
  if (ports == 0) return std::nullopt;
  return GetPort(location) + SelectBit(ports, bits * std::popcount(ports) >> 16);
}

PortIndex PortPool::DrawNearbyFreePort(PortIndex guess, uint16_t bits) const {
  const Location location = LocatePort(guess);
  const Block& block = GetBlock(location);
  if (const auto port = DrawFromBlock(location, block.GetLongUnrestrictedPorts(), bits)) {
    return *port;
  }
  return DrawFromBlock(location, block.GetPortsInState(PortState::kRestricted), bits)
      .value_or(guess);
}

PortIndex PortPool::DrawPort(PortState state, uint32_t address_index, Random& random) const {
  // Unlike a selection by rank, a guess reads only one block.
  for (int guess = 0; guess < kMaxGuessCount; ++guess) {
    const uint64_t bits = random();
    const Location location = LocatePort(GuessPort(address_index, bits));
    const auto port =
        DrawFromBlock(location, GetBlock(location).GetPortsInState(state), bits >> 16);
    if (port) return *port;
  }
  return SelectPort(state, address_index, random.DrawBelow(GetCount(state, address_index)));
}

PortIndex PortPool::DrawUnrestrictedPort(uint32_t address_index, Random& random) const {
  const uint32_t parity = addresses_[address_index].generation_parity;
  PortIndex oldest_port = 0;
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    const PortIndex port = DrawPort(PortState::kUnrestricted, address_index, random);
    if (IsLongUnrestricted(port)) return port;
    const Location location = LocatePort(port);
    const bool is_newest = (GetBlock(location).recent_ports[parity] & location.GetMask()) != 0;
    if (draw == 0 || !is_newest) oldest_port = port;
  }
  return oldest_port;
}

std::optional<PortIndex> PortPool::FindRestrictedPort(uint32_t address_index,
                                                      std::span<const uint64_t> excluded_ports,
                                                      Random& random) const {
  const std::span<const Block> blocks = addresses_[address_index].blocks;
  uint32_t index = random.DrawBelow(blocks.size());
  for (size_t step = 0; step < blocks.size(); ++step) {
    if (const uint64_t ports =
            blocks[index].GetPortsInState(PortState::kRestricted) & ~excluded_ports[index]) {
      return GetPort({address_index, index * kPortsPerBlock}) + std::countr_zero(ports);
    }
    if (++index == blocks.size()) index = 0;
  }
  return std::nullopt;
}

bool PortPool::HasEligiblePorts(uint32_t address_index, std::span<const uint64_t> excluded_ports,
                                uint64_t count) const {
  const std::span<const Block> blocks = addresses_[address_index].blocks;
  uint64_t eligible_count = GetCount(PortState::kUnrestricted, address_index);
  for (size_t index = 0; index < blocks.size() && eligible_count < count; ++index) {
    eligible_count += std::popcount(blocks[index].GetPortsInState(PortState::kRestricted) &
                                    ~excluded_ports[index]);
  }
  return eligible_count >= count;
}

bool PortPool::IsLongUnrestricted(PortIndex port) const {
  const Location location = LocatePort(port);
  return (GetBlock(location).GetLongUnrestrictedPorts() & location.GetMask()) != 0;
}

}  // namespace shardnat::nat
