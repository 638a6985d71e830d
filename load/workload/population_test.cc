#include "load/workload/population.h"

#include <gtest/gtest.h>

#include <set>

#include "load/workload/workload_file.h"

namespace shardnat::load {
namespace {

TEST(PopulationTest, HostsAreEquallyFullAndTheBusiestVmsShareTheFirstOnes) {
  const Population population = CreatePopulation(LoadWorkload({"workloads/peak.toml"}).value(), 1);
  double total_rate = 0;
  for (size_t index = 0; index < population.hosts.size(); ++index) {
    const Host& host = population.hosts[index];
    EXPECT_EQ(host.vms.size(), 21U);
    EXPECT_EQ(host.arrival_rate_per_s >= population.hosts[4].arrival_rate_per_s, index <= 4);
    total_rate += host.arrival_rate_per_s;
  }
  EXPECT_NEAR(total_rate, 50'000, 0.01);
  for (const Tenant& tenant : population.tenants) {
    EXPECT_EQ(ToString(population.vms[tenant.first_vm].address), "10.0.0.2");
  }
}

TEST(PopulationTest, PartsHaveEqualLoadAlthoughOneHostExceedsTheShareOfAThread) {
  const Population population = CreatePopulation(LoadWorkload({"workloads/peak.toml"}).value(), 1);
  const auto groups = DivideHosts(population, std::array{0, 8, 8, 0, 8, 8});
  ASSERT_EQ(groups.size(), 32U);
  ASSERT_GT(population.hosts[0].arrival_rate_per_s, 2 * 50'000 / 32);
  std::array<double, 4> part_rates{};
  for (size_t thread = 0; thread < groups.size(); ++thread) {
    for (const uint32_t host : groups[thread]) {
      part_rates[thread / 8] += population.hosts[host].arrival_rate_per_s;
    }
  }
  for (const double rate : part_rates) EXPECT_NEAR(rate, 12'500, 600);
}

TEST(PopulationTest, PartsHaveDisjointServers) {
  constexpr size_t kPartCount = 4;
  Workload workload = LoadWorkload({"workloads/peak.toml"}).value();
  std::set<Ipv4Address> addresses;
  for (size_t part = 0; part < kPartCount; ++part) {
    const Internet internet = CreateInternet(workload, 1, part, kPartCount).value();
    for (const ServerSet& set : internet.sets) {
      EXPECT_TRUE(internet.prefix.Contains(set.servers.back().endpoint.address));
      for (const Server& server : set.servers) addresses.insert(server.endpoint.address);
    }
  }
  EXPECT_EQ(addresses.size(), 20'000U + 8 + 1024);
  workload.destination_sets[0].address_count = 65'000;
  EXPECT_FALSE(CreateInternet(workload, 1, 0, 1).ok());
}

}  // namespace
}  // namespace shardnat::load
