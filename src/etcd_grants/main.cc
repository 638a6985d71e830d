// Measures the alternative to ledgers on shards: each tenant's granted total is a key in etcd, and
// a slice takes a grant by compare-and-swap. See journal/quota-ledger.md.
//
// Usage: etcd_grants URL SLICE_COUNT TENANT_COUNT

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <thread>

#include "etcd/client.h"

namespace shardnat {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRunDuration = 4s;

// Takes one grant after another until `end`, and returns the latency of each.
std::vector<Duration> TakeGrants(etcd::Client& client, const std::string& key, Time end) {
  std::vector<Duration> latencies;
  store::KeyValue total;
  for (Time start = Clock::now(); Clock::now() < end;) {
    const uint64_t granted = total.revision == 0 ? 0 : std::stoull(total.value);
    const auto promise = std::make_shared<std::promise<store::TransactionResult>>();
    client.Submit(
        {{{key, total.revision}}, {{key, std::to_string(granted + 1)}}, {key}},
        [promise](store::TransactionResult result) { promise->set_value(std::move(result)); });
    const store::TransactionResult result = promise->get_future().get();
    if (!result.reads.empty()) total = result.reads.front();
    if (result.outcome != store::Outcome::kApplied) continue;
    latencies.push_back(Clock::now() - start);
    start = Clock::now();
  }
  return latencies;
}

void MeasureGrants(const std::string& url, int slice_count, int tenant_count) {
  const auto client = etcd::Client::Create({.endpoints = {url}}).value();
  const Time end = Clock::now() + kRunDuration;
  std::vector<std::future<std::vector<Duration>>> slices(slice_count);
  for (int index = 0; index < slice_count; ++index) {
    slices[index] = std::async(std::launch::async, TakeGrants, std::ref(*client),
                               fmt::format("/grants/{}", index % tenant_count), end);
  }
  std::vector<Duration> latencies;
  for (auto& slice : slices) {
    for (const Duration latency : slice.get()) latencies.push_back(latency);
  }
  std::sort(latencies.begin(), latencies.end());
  fmt::print("{} slices, {} tenants: {:.0f} grants/s, median {:.2f} ms, p99 {:.2f} ms\n",
             slice_count, tenant_count, latencies.size() / ToSeconds(kRunDuration),
             ToMilliseconds(latencies.at(latencies.size() / 2)),
             ToMilliseconds(latencies.at(latencies.size() * 99 / 100)));
}

}  // namespace
}  // namespace shardnat

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  shardnat::MeasureGrants(argv[1], std::stoi(argv[2]), std::stoi(argv[3]));
}
