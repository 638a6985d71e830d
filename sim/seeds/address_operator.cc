#include "sim/seeds/address_operator.h"

#include "sim/draw.h"
#include "store/address_queries.h"

namespace shardnat::sim {
namespace {

constexpr int kMaxAddedPrefixCount = 6;

}  // namespace

AddressOperator::AddressOperator(Simulation& simulation)
    : simulation_(simulation),
      administrator_(simulation.administrator()),
      random_(simulation.random().Fork()) {
  AddPrefix(store::SliceKind::kDedicatedGroup);
  if (!simulation.WaitUntilHealthy()) simulation.ReportViolation("liveness: no address was added");
}

void AddressOperator::MakeChanges() {
  while (DrawBool(random_, 0.7)) {
    MakeChange();
    simulation_.RunFor(DrawDuration(random_, 0s, DrawElement<Duration>(random_, {500us, 30ms})));
  }
}

void AddressOperator::MakeChange() {
  enum class Change : uint8_t { kAddDedicated, kAddShared, kAllocate, kRelease, kDrain, kUndrain };
  using enum Change;

  const Ipv4Address address = DrawAddress();
  const auto tenant =
      static_cast<TenantId>(DrawInteger(random_, 1, simulation_.cluster().options().tenant_count));
  switch (DrawElement(random_, {kAddDedicated, kAddDedicated, kAddShared, kAllocate, kAllocate,
                                kAllocate, kRelease, kRelease, kRelease, kDrain, kUndrain})) {
    case kAddDedicated:
      return AddPrefix(store::SliceKind::kDedicatedGroup);
    case kAddShared:
      return AddPrefix(store::SliceKind::kSharedGroup);
    case kAllocate:
      return administrator_.AllocateAddress(tenant).IgnoreError();
    case kRelease:
      return administrator_.ReleaseAddress(address).IgnoreError();
    case kDrain:
      return administrator_.DrainAddress(address, true).IgnoreError();
    case kUndrain:
      return administrator_.DrainAddress(address, false).IgnoreError();
  }
}

void AddressOperator::AddPrefix(store::SliceKind kind) {
  if (prefix_count_ == kMaxAddedPrefixCount) return;
  const Ipv4Prefix prefix{Ipv4Address::FromOctets(198, 19, prefix_count_++, 0),
                          DrawElement<uint8_t>(random_, {31, 32})};
  administrator_.AddAddresses(prefix, kind, /*shard_limit=*/2).IgnoreError();
}

Ipv4Address AddressOperator::DrawAddress() {
  const store::ClusterState& state = *simulation_.store().state();
  const bool needs_record = DrawBool(random_, 0.7);
  std::vector<Ipv4Address> addresses;
  VisitAddresses(state, [&](Ipv4Address address, const store::SliceRecord& /*slice*/) {
    const store::AddressRecord record = GetAddressRecord(state, address);
    if (!needs_record || record.IsAllocated() || record.is_drained) addresses.push_back(address);
  });
  return addresses.empty() ? Ipv4Address() : addresses[random_.DrawBelow(addresses.size())];
}

bool AddressOperator::AreAddressesEmpty() const {
  const store::ClusterState& state = *simulation_.store().state();
  return std::ranges::none_of(state.addresses, [&](const auto& entry) {
    return entry.second.is_emptying && FindSliceOfAddress(state, ToAddress(entry.first)) != nullptr;
  });
}

void AddressOperator::RevertChanges() {
  const store::ClusterStatePointer state = simulation_.store().state();
  for (const auto& [id, record] : state->addresses) {
    administrator_.DrainAddress(ToAddress(id), false).IgnoreError();
  }
  for (const auto& [id, record] : state->addresses) {
    administrator_.ReleaseAddress(ToAddress(id)).IgnoreError();
  }
}

}  // namespace shardnat::sim
