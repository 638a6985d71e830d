#include "nat/port_pool.h"

#include <utility>

namespace shardnat::nat {

PortPool::PortPool(const PortSpace& ports)
    : ports_per_address_(ports.GetPortsPerAddress()),
      ports_(ports.GetPortCount()),
      encoded_permutation_(ports.GetPortCount()),
      address_counts_(ports.GetAddressCount(), StateCounts{ports_per_address_}),
      total_counts_{ports.GetPortCount()} {}

void PortPool::SetState(PortIndex port, PortState state) {
  const uint32_t address_index = port / ports_per_address_;
  const PortIndex base = address_index * ports_per_address_;
  const uint32_t unrestricted_end = GetCount(PortState::kUnrestricted, address_index);
  const uint32_t restricted_end =
      unrestricted_end + GetCount(PortState::kRestricted, address_index);
  const PortState old_state = std::exchange(ports_[port].state, state);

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
