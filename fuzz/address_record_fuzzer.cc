// Decodes arbitrary records of addresses from the store and from a slice's log, and then uses them.

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "slice/log_records.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::fuzz {
namespace {

constexpr int kMaxRecordCount = 8;

template <typename Record>
void DecodeStoredRecord(absl::StatusOr<Record> (*decode)(const store::KeyValue&), FuzzInput& input,
                        store::RecordTable<Record>& table) {
  const absl::StatusOr<Record> record =
      decode({.value = std::string(AsStringView(input.TakeBytes()))});
  if (!record.ok()) return;
  SHARDNAT_CHECK(decode({.value = EncodeRecord(*record).value}).value() == *record);
  table.Put({*record});
}

void RunInput(FuzzInput input) {
  slice::ScriptedReplica owner(slice::kSliceA, {}, /*fast_path_capacity=*/64);
  store::ClusterState state;
  DecodeStoredRecord(store::DecodeAddressPool, input, state.address_pools);
  DecodeStoredRecord(store::DecodeAddressRecord, input, state.addresses);
  DecodeStoredRecord(store::DecodeTenantRecord, input, state.tenants);
  for (int count = 0; count < kMaxRecordCount && !input.IsEmpty(); ++count) {
    std::vector<uint8_t> record = input.TakeBytes();
    record.insert(record.begin(), slice::kAddressRecordType);
    owner.slice.ApplyRecord(owner.now, record, /*position=*/0).IgnoreError();
  }
  owner.slice.SetAddressRecords(state);
  owner.StartOwning();
  owner.ReceiveFromVm(slice::MakeSegment(packet::tcp::kSyn));
  owner.RunAndCommit(200ms);
  slice::ScriptedReplica(slice::kSliceA, {}, /*fast_path_capacity=*/64).InstallSnapshot(owner);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
