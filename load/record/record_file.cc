#include "load/record/record_file.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/status.h"

// A file consists of kFormatLine, one line of JSON with the small fields, and the large tables,
// each as a row count and the rows' bytes. Only the same build on the same architecture can read
// it.

template <>
struct nlohmann::adl_serializer<shardnat::load::Micros> {
  static void to_json(json& value, shardnat::load::Micros time) { value = time.count(); }
  static void from_json(const json& value, shardnat::load::Micros& time) {
    time = shardnat::load::Micros(value.get<int64_t>());
  }
};

namespace shardnat::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Variant, seed, tier, scale, load_fraction)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunIdentity, workload_hash, variant, start_unix_s, part_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, begin, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeSet, role, indexes, is_named)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EventRecord, is_skipped, interval, full_effect, target,
                                   destination, has_timed_out)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterTopology, shards, router_count, public_address_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunRecord, events, defect_counts, topology, gateway_counters,
                                   unscripted_exits, failed_operations, harness_problems)

namespace {

constexpr std::string_view kFormatLine = "shardnat load record, version 6\n";

struct PartRecord {
  RunIdentity run;
  size_t part_index = 0;
  RunRecord record;
};

template <typename Record, typename Visitor>
void VisitTables(Record& record, const Visitor& visit) {
  visit(record.flows);
  visit(record.lost_packets);
  visit(record.stray_packets);
  visit(record.server_errors);
  visit(record.probe_gaps);
  visit(record.defective_packets);
  visit(record.generator_flows);
  visit(record.routes);
  visit(record.shard_samples);
  visit(record.buckets);
  visit(record.resources);
}

template <typename Value>
void WriteValue(std::ostream& file, const Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  file.write(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename Value>
void ReadValue(std::istream& file, Value& value) {
  file.read(reinterpret_cast<char*>(&value), sizeof(value));
}

absl::StatusOr<PartRecord> LoadRecord(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return absl::ErrnoToStatus(errno, "cannot open " + path.native());
  std::array<char, kFormatLine.size()> format_line{};
  ReadValue(file, format_line);
  if (std::string_view(format_line.data(), format_line.size()) != kFormatLine) {
    return MakeInvalidArgument("{} is not a record of this version of shardnat load",
                               path.native());
  }
  PartRecord part;
  try {
    nlohmann::json header;
    (file >> header).ignore();
    part = {header.at("run"), header.at("part_index"), header.at("record")};
  } catch (const nlohmann::json::exception& error) {
    return MakeInvalidArgument("{} has an invalid header: {}", path.native(), error.what());
  }
  VisitTables(part.record, [&file](auto& table) {
    uint64_t row_count = 0;
    ReadValue(file, row_count);
    for (; row_count > 0 && file; --row_count) ReadValue(file, table.emplace_back());
  });
  if (!file) return MakeInvalidArgument("{} is truncated", path.native());
  return part;
}

}  // namespace

absl::Status SaveRecord(const std::filesystem::path& path, const RunIdentity& run,
                        size_t part_index, const RunRecord& record) {
  const nlohmann::json header = {{"run", run}, {"part_index", part_index}, {"record", record}};
  std::ofstream file(path, std::ios::binary);
  file << kFormatLine << header.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
       << '\n';
  VisitTables(record, [&file](const auto& table) {
    WriteValue<uint64_t>(file, table.size());
    for (const auto& row : table) WriteValue(file, row);
  });
  file.close();
  return file ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write " + path.native());
}

absl::StatusOr<MergedRecord> LoadAndMergeRecords(std::span<const std::filesystem::path> paths) {
  MergedRecord merged;
  std::set<size_t> part_indexes;
  for (const std::filesystem::path& path : paths) {
    ASSIGN_OR_RETURN(PartRecord part, LoadRecord(path));
    if (part_indexes.empty()) merged.run = part.run;
    if (part.run != merged.run) {
      return MakeInvalidArgument("{} is from another run than {}", path.native(),
                                 paths[0].native());
    }
    if (part.run.part_count != paths.size()) {
      return MakeInvalidArgument("the run has {} parts, but {} records were given",
                                 part.run.part_count, paths.size());
    }
    if (!part_indexes.insert(part.part_index).second) {
      return MakeInvalidArgument("{} repeats part {}", path.native(), part.part_index);
    }
    MergeRecord(std::move(part.record), merged.record);
  }
  return merged;
}

absl::Status ValidateRecord(const RunRecord& record, const Workload& workload) {
  const auto has_valid_flows = [&record](const auto& table) {
    return std::all_of(table.begin(), table.end(),
                       [&](const auto& row) { return row.flow < record.flows.size(); });
  };
  const auto has_valid_times = [&workload](const FlowRecord& flow) {
    return Interval{0s, workload.phases.GetEnd()}.Contains(flow.start) &&
           flow.admit >= flow.start && flow.end >= flow.start && flow.end <= kNoTime;
  };
  const auto is_within_flows = [&record](const GeneratorFlows& flows) {
    return uint64_t{flows.flow} + flows.flow_count <= record.flows.size();
  };
  const auto has_valid_defect = [](const DefectivePacket& packet) {
    return static_cast<size_t>(packet.defect) < kPacketDefectCount;
  };
  if (record.events.size() == workload.events.size() && has_valid_flows(record.lost_packets) &&
      has_valid_flows(record.stray_packets) && has_valid_flows(record.probe_gaps) &&
      std::ranges::all_of(record.generator_flows, is_within_flows) &&
      std::ranges::all_of(record.defective_packets, has_valid_defect) &&
      std::all_of(record.flows.begin(), record.flows.end(), has_valid_times)) {
    return absl::OkStatus();
  }
  return MakeInvalidArgument("the records are damaged: they do not fit the workload");
}

}  // namespace shardnat::load
