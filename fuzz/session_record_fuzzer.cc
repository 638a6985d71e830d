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
    replica.applier().PrefetchRecords(std::array{Bytes(record)});
    replica.applier().ApplyRecord(now, record).IgnoreError();
    replica.RunTimers(now += input.TakeNumber<uint8_t>() * 500ms);
  }
  replica.StartOwning(now, nat::Inheritance::kLagging);
  nat::TestReplica learner(kSettings);
  replica.SendSnapshot(now, learner);
  SHARDNAT_CHECK(learner.table().GetSessionCount() == replica.table().GetSessionCount());
  // The announcements of the expiries, the Deletes, and the ends of the quarantines.
  for (int step = 0; step < 3; ++step) {
    replica.RunTimers(now += nat::kMaxTimeout);
    replica.CommitLog(now);
  }
  SHARDNAT_CHECK(replica.table().ports().GetUsage().free_count == kSettings.last_port);
  SHARDNAT_CHECK(replica.table().ports().ListTenants().empty());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
