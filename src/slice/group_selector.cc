#include "slice/group_selector.h"

#include "base/mix_bits.h"

namespace shardnat::slice {
namespace {

constexpr Duration kShortageLifetime = 250ms;

}  // namespace

std::optional<SliceId> GroupSelector::ChooseGroup(Time now, const packet::FlowKey& flow,
                                                  const store::TenantAddresses& addresses) const {
  const size_t count = addresses.usable.size();
  const size_t first =
      MixBits(uint64_t{flow.inside.address.value} << 32 | flow.remote.address.value) % count;
  for (size_t step = 0; step < count; ++step) {
    const SliceId group = addresses.usable[(first + step) % count].group;
    if (now >= expiry_time_ ||
        !shortages_.contains(std::tuple(group, flow.tenant, flow.remote, addresses.generation))) {
      return group;
    }
  }
  return std::nullopt;
}

void GroupSelector::RecordShortage(Time now, SliceId group, const packet::FlowKey& flow,
                                   const store::TenantAddresses& addresses) {
  if (now >= expiry_time_) {
    shortages_.clear();
    expiry_time_ = now + kShortageLifetime;
  }
  shortages_.emplace(group, flow.tenant, flow.remote, addresses.generation);
}

}  // namespace shardnat::slice
