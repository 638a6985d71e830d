// A slice whose addresses are all drained.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice{0};

// The slice's only address is drained, so it refers all flows. A VM opens two flows to each server,
// a second apart. Returns how many servers see two addresses.
int CountSplitAddressPairs(int shard_count) {
  constexpr size_t kServerCount = 20;
  Scenario sim({.shard_count = shard_count, .slices_per_shard = 4, .bucket_count = 1021});
  AbortOnError(sim.administrator().DrainAddress(sim.GetSlice(kSlice).prefix.base, true));
  sim.RunFor(3s);
  std::vector<FlowSpec> specs;
  for (uint32_t server = 0; specs.size() < kServerCount; ++server) {
    const FlowSpec spec{sim.GetVm(), Protocol::kTcp, {GetServerAddress(server), 443}};
    if (sim.GetHomeSlice(spec) == kSlice) specs.push_back(spec);
  }
  for (int round = 0; round < 2; ++round) {
    for (const FlowSpec& spec : specs) sim.traffic().OpenFlow(spec);
    sim.RunFor(1s);
  }
  const auto get_address = [&](size_t index) {
    return sim.traffic().flows()[index].public_endpoint.value().address;
  };
  int count = 0;
  for (size_t index = 0; index < kServerCount; ++index) {
    count += get_address(index) != get_address(kServerCount + index);
  }
  return count;
}

TEST(DrainedSliceTest, FlowsToOneServerShareAnAddress) {
  for (const int shard_count : {4, 10}) EXPECT_EQ(CountSplitAddressPairs(shard_count), 0);
}

}  // namespace
}  // namespace shardnat::sim
