#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string_view>

#include "absl/status/status.h"
#include "os/clock.h"

namespace shardnat::load {

// The file of `--trace`: one part's raw measurements, as one JSON object on each line.
// scripts/load-breakdown reads the files of all parts. Thread-safe after Open().
class Trace {
 public:
  // Until this call, rows are discarded.
  absl::Status Open(const std::filesystem::path& path);
  bool IsOpen() const { return file_.is_open(); }

  // Adds `kind` to `row`, and as `clock_s` the time since the construction of this object.
  void WriteRow(std::string_view kind, nlohmann::json row);
  // Records that this part has finished the step `name` of a run.
  void WriteStep(std::string_view name) { WriteRow("step", {{"name", name}}); }

 private:
  const Time start_time_ = os::ReadClock();
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace shardnat::load
