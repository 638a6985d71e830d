// Applies arbitrary records to a table, which must then expire to empty as owner.

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "nat/testing/test_replica.h"

namespace shardnat::fuzz {
namespace {

void RunInput(FuzzInput input) {
  constexpr nat::Settings kSettings{.first_port = 1, .last_port = 4};
  nat::TestReplica replica(kSettings);
  Time now;
  while (!input.IsEmpty()) {
    const std::vector<uint8_t> record = input.TakeBytes();
    replica.table.PrefetchRecords(std::array{Bytes(record)});
    replica.table.ApplyRecord(now, record).IgnoreError();
    replica.RunTimers(now += input.TakeNumber<uint8_t>() * 500ms);
  }
  replica.table.StartOwning(now, nat::Inheritance::kLagging);
  nat::TestReplica learner(kSettings);
  replica.SendSnapshot(now, learner);
  SHARDNAT_CHECK(learner.table.GetSessionCount() == replica.table.GetSessionCount());
  for (int step = 0; step < 2; ++step) {
    replica.RunTimers(now += nat::kMaxTimeout);
    replica.CommitLog(now);
  }
  SHARDNAT_CHECK(replica.table.GetPortUsage().free_count == kSettings.last_port);
  SHARDNAT_CHECK(replica.table.ListTenants().empty());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
