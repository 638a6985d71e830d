#include "server/table_directory.h"

#include <sys/stat.h>

#include <atomic>
#include <csignal>

#include "base/number.h"
#include "base/status.h"
#include "bpf/pin_directory.h"
#include "bpf/pinned_array.h"
#include "fastpath/kernel/kernel_fast_path.h"
#include "os/file.h"

namespace shardnat::server {
namespace {

namespace fs = std::filesystem;

// A BPF file system has no regular files, so each marker is an empty directory.
constexpr std::string_view kTablePrefix = "tables-";
constexpr std::string_view kQueuePrefix = "queue-";
constexpr std::string_view kCompleteMarker = "complete";
constexpr std::array<std::string_view, 2> kCrashMarkers = {"first-crash", "second-crash"};

// Null unless a fatal signal counts as a crash of the tables.
std::atomic<const std::array<fs::path, 2>*> crash_marker_paths;

void HandleFatalSignal(int signal) {
  TableDirectory::RecordCrash();
  raise(signal);  // The default action is in force again.
}

absl::StatusOr<std::vector<uint64_t>> ListTableNumbers(const fs::path& directory) {
  std::vector<uint64_t> numbers;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kTablePrefix)) continue;
    if (const auto number = ParseNumber<uint64_t>(name.substr(kTablePrefix.size())))
      numbers.push_back(*number);
  }
  if (!error) return numbers;
  return MakeFailedPrecondition("cannot list {}: {}", directory.native(), error.message());
}

}  // namespace

absl::StatusOr<std::unique_ptr<TableDirectory>> TableDirectory::Open(const fs::path& directory) {
  RETURN_IF_ERROR(bpf::CreateNodeDirectory(directory));
  std::unique_ptr<TableDirectory> tables(new TableDirectory(directory));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListTableNumbers(directory));
  for (const uint64_t number : numbers) {
    std::error_code error;
    const bool is_complete = fs::exists(tables->GetTablePath(number) / kCompleteMarker, error);
    if (error)
      return MakeFailedPrecondition("cannot read {}: {}", tables->GetTablePath(number).native(),
                                    error.message());
    if (is_complete) tables->previous_number_ = std::max(tables->previous_number_, number);
  }
  RETURN_IF_ERROR(tables->KeepOnlyTables(tables->previous_number_));
  RETURN_IF_ERROR(os::CreateDirectories(tables->GetNewPath()));
  auto slices =
      bpf::OpenPinnedMap(tables->GetTablePath(tables->previous_number_) / fastpath::kSliceMapName);
  if (slices.ok()) tables->previous_slices_ = *std::move(slices);
  return tables;
}

absl::Status TableDirectory::EndPreviousLeases() {
  const std::optional<os::FileDescriptor> slices = std::exchange(previous_slices_, std::nullopt);
  return slices ? bpf::ClearArray(*slices) : absl::OkStatus();
}

fs::path TableDirectory::GetTablePath(uint64_t number) const {
  return directory_ / fmt::format("{}{}", kTablePrefix, number);
}

absl::Status TableDirectory::KeepOnlyTables(uint64_t number) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListTableNumbers(directory_));
  for (const uint64_t other_number : numbers) {
    std::error_code error;
    if (other_number != number) fs::remove_all(GetTablePath(other_number), error);
    if (error)
      return MakeFailedPrecondition("cannot delete {}: {}", GetTablePath(other_number).native(),
                                    error.message());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<shard::SavedShard>> TableDirectory::ReadPreviousTables() {
  if (previous_number_ == 0) return std::nullopt;
  const fs::path path = GetTablePath(previous_number_);
  ASSIGN_OR_RETURN(previous_arrays_.emplace_back(), fastpath::MapPinnedBlocks(path));
  const auto blocks = previous_arrays_.back()->GetEntries<nat::Block>();
  ASSIGN_OR_RETURN(previous_arrays_.emplace_back(), fastpath::MapPinnedSessions(path));
  ASSIGN_OR_RETURN(
      shard::SavedShard saved,
      shard::SavedShard::Read(blocks, previous_arrays_.back()->GetEntries<nat::Session>()));
  // Only now is their format known. The sessions do not depend on them.
  previous_vms_ = fastpath::MapPinnedVms(path).value_or(nullptr);
  if (auto map = bpf::OpenPinnedMap(path / fastpath::kAdmissionMapName); map.ok())
    previous_admissions_ = *std::move(map);
  return saved;
}

std::vector<fastpath::VmUsage> TableDirectory::TakePreviousUsage() {
  const std::unique_ptr<bpf::PinnedChunks> vms = std::move(previous_vms_);
  return vms ? fastpath::ReadPinnedUsage(*vms) : std::vector<fastpath::VmUsage>();
}

absl::Status TableDirectory::MovePreviousRefusals(const fastpath::TableSet& tables) {
  const std::optional<os::FileDescriptor> map = std::exchange(previous_admissions_, std::nullopt);
  return map ? fastpath::InheritPinnedRefusals(*map, tables) : absl::OkStatus();
}

absl::Status TableDirectory::ReplacePreviousTables() {
  if (directory_.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(os::CreateDirectories(GetNewPath() / kCompleteMarker));
  previous_arrays_.clear();
  std::error_code ignored_error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, ignored_error)) {
    const fs::path& path = entry.path();
    if (path.filename().native().starts_with(kQueuePrefix) && !queue_paths_.contains(path)) {
      fs::remove(path, ignored_error);
    }
  }
  return KeepOnlyTables(previous_number_ + 1);
}

absl::StatusOr<MutableBytes> TableDirectory::MapQueueMemory(const std::string& name, size_t size) {
  if (directory_.empty()) return MutableBytes();
  const fs::path path = directory_ / fmt::format("{}{}", kQueuePrefix, name);
  queue_paths_.insert(path);
  return bpf::MapPinnedMemory(path, size);
}

bool TableDirectory::TakeRepeatedCrash() {
  std::error_code error;
  if (directory_.empty() || !fs::exists(directory_ / kCrashMarkers.back(), error)) return false;
  ForgetCrashes();
  return true;
}

void TableDirectory::WatchForCrash() {
  static const std::array<fs::path, 2> paths = {directory_ / kCrashMarkers[0],
                                                directory_ / kCrashMarkers[1]};
  crash_marker_paths = &paths;
  struct sigaction action {};
  action.sa_handler = HandleFatalSignal;
  action.sa_flags = SA_RESETHAND;
  for (const int signal : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV})
    sigaction(signal, &action, nullptr);
}

void TableDirectory::RecordCrash() {
  const auto* paths = crash_marker_paths.exchange(nullptr);
  if (paths != nullptr && mkdir(paths->front().c_str(), S_IRWXU) != 0)
    mkdir(paths->back().c_str(), S_IRWXU);
}

void TableDirectory::ForgetCrashes() {
  crash_marker_paths = nullptr;
  if (directory_.empty()) return;
  std::error_code error;
  for (const std::string_view marker : kCrashMarkers) fs::remove(directory_ / marker, error);
}

}  // namespace shardnat::server
