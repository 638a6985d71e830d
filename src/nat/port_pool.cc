#include "nat/port_pool.h"

#include <utility>

namespace shardnat::nat {
namespace {

constexpr uint32_t kGenerationCount = 255;
constexpr uint32_t kGenerationsPerAddress = 64;
constexpr int kMaxDrawCount = 16;

}  // namespace

PortPool::PortPool(Arena& arena, const PortSpace& ports)
    : ports_per_address_(ports.GetPortsPerAddress()),
      generation_size_(ports_per_address_ / kGenerationsPerAddress + 1),
      ports_(arena.AllocateArray<PortEntry>(ports.GetPortCount())),
      encoded_permutation_(arena.AllocateArray<uint16_t>(ports.GetPortCount())),
      address_counts_(ports.GetAddressCount(), StateCounts{ports_per_address_}),
      ended_quarantine_counts_(ports.GetAddressCount()),
      total_counts_{ports.GetPortCount()} {}

void PortPool::SetState(PortIndex port, PortState state) {
  const uint32_t address_index = port / ports_per_address_;
  const PortIndex base = address_index * ports_per_address_;
  const uint32_t unrestricted_end = GetCount(PortState::kUnrestricted, address_index);
  const uint32_t restricted_end =
      unrestricted_end + GetCount(PortState::kRestricted, address_index);
  const PortState old_state = std::exchange(ports_[port].state, state);
  if (state == PortState::kUnrestricted) {
    ++ended_quarantine_counts_[address_index];
    ports_[port].generation = GetGeneration(address_index);
  }

  // The port moves to each boundary that it crosses, and the new counts then shift that boundary.
  constexpr PortState kMiddle = PortState::kRestricted;
  if (old_state < kMiddle && state >= kMiddle) MovePort(base, port, unrestricted_end - 1);
  if (old_state <= kMiddle && state > kMiddle) MovePort(base, port, restricted_end - 1);
  if (old_state > kMiddle && state <= kMiddle) MovePort(base, port, restricted_end);
  if (old_state >= kMiddle && state < kMiddle) MovePort(base, port, unrestricted_end);

  for (StateCounts* counts : {&address_counts_[address_index], &total_counts_}) {
    --(*counts)[ToNumber(old_state)];
    ++(*counts)[ToNumber(state)];
  }
}

PortIndex PortPool::GetFreePort(PortState state, uint32_t address_index, uint32_t rank) const {
  const PortIndex base = address_index * ports_per_address_;
  const uint32_t position = state == PortState::kRestricted
                                ? GetCount(PortState::kUnrestricted, address_index) + rank
                                : rank;
  return base + (encoded_permutation_[base + position] ^ position);
}

uint8_t PortPool::GetGeneration(uint32_t address_index) const {
  return 1 + ended_quarantine_counts_[address_index] / generation_size_ % kGenerationCount;
}

PortIndex PortPool::DrawUnrestrictedPort(uint32_t address_index, Random& random) const {
  const uint32_t count = GetCount(PortState::kUnrestricted, address_index);
  PortIndex oldest_port = 0;
  uint32_t greatest_age = 0;
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    const PortIndex port =
        GetFreePort(PortState::kUnrestricted, address_index, random.DrawBelow(count));
    const uint32_t generation = ports_[port].generation;
    const uint32_t age =
        (GetGeneration(address_index) + kGenerationCount - generation) % kGenerationCount;
    if (generation == 0 || age > 1 + count / 4 / generation_size_) return port;
    if (age >= greatest_age) {
      oldest_port = port;
      greatest_age = age;
    }
  }
  return oldest_port;
}

void PortPool::MovePort(PortIndex base, PortIndex port, uint32_t position) {
  const auto assign_position = [&](uint32_t offset, uint32_t new_position) {
    ports_[base + offset].encoded_position = offset ^ new_position;
    encoded_permutation_[base + new_position] = offset ^ new_position;
  };
  const uint32_t offset = port - base;
  const uint32_t displaced_offset = encoded_permutation_[base + position] ^ position;
  assign_position(displaced_offset, ports_[port].encoded_position ^ offset);
  assign_position(offset, position);
}

}  // namespace shardnat::nat
