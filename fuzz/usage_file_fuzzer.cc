// A usage file in which the input overwrites some bytes, and the input as a file, a file name, a
// ledger and a shard's answer. A damaged file must fail, and never give other counts.

#include "absl/strings/escaping.h"
#include "base/bytes.h"
#include "base/check.h"
#include "usage/ledger.h"
#include "usage/query.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace usage = shardnat::usage;
  const std::string input(data, data + size);
  const usage::Query query = {{0, 60}, 60};
  const auto read_file = [&](std::string content) -> std::optional<usage::Records> {
    const auto reader = usage::FileReader::Open(std::make_shared<std::string>(std::move(content)));
    usage::Records records;
    if (!reader.ok() || !AddFileRecords(query, *reader, records).ok()) return std::nullopt;
    return records;
  };
  usage::FileWriter writer;
  writer.AddTable({1, 2}, {{{}, {1, 2, 3, 4}}, {{shardnat::TenantId{7}}, {5, 6, 7, 8}}});
  const std::string intact = *std::move(writer).Finish();
  std::string damaged = intact;
  for (size_t index = 0; index + 1 < std::min<size_t>(size, 8); index += 2) {
    damaged[data[index] % damaged.size()] = input[index + 1];
  }
  const std::optional<usage::Records> records = read_file(damaged);
  SHARDNAT_CHECK(!records || records == read_file(intact));

  read_file(input);
  if (const auto name = usage::ParseFileName(input)) SHARDNAT_CHECK(ToString(*name) == input);
  usage::Records answer;
  AddEncodedRecords(query, input, answer).IgnoreError();

  std::array<uint8_t, 4> checksum{};
  shardnat::Store32(checksum.data(), usage::ComputeCrc32(input));
  const std::string text =
      absl::Base64Escape(input + std::string(checksum.begin(), checksum.end()));
  if (const auto ledger = usage::DecodeLedger(text);
      ledger.ok() && ledger->versions.size() < 10000) {
    SHARDNAT_CHECK(usage::DecodeLedger(EncodeLedger(*ledger)).value().versions == ledger->versions);
  }
  return 0;
}
