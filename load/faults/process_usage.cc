#include "load/faults/process_usage.h"

#include <bpf/bpf.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>

namespace shardnat::load {

os::FileDescriptor EnableBpfTiming() {
  return os::FileDescriptor(bpf_enable_stats(BPF_STATS_RUN_TIME));
}

std::optional<Duration> ReadCpuTime(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

Duration ReadBpfRunTime(pid_t pid) {
  Duration total{};
  std::error_code error;  // The process may exit at any time.
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", pid), error);
       entry != end(entry); entry.increment(error)) {
    std::ifstream file(entry->path());
    int64_t time_ns = 0;
    for (std::string word; file >> word;) {
      if (word == "run_time_ns:") file >> time_ns;
    }
    total += time_ns * 1ns;
  }
  return total;
}

uint64_t ReadResidentBytes(pid_t pid) {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_page_count >> resident_page_count;
  int64_t total = static_cast<int64_t>(resident_page_count) * getpagesize();
  std::set<int64_t> map_ids;
  std::error_code error;  // The process may exit at any time.
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", pid), error);
       entry != end(entry); entry.increment(error)) {
    std::ifstream file(entry->path());
    std::map<std::string, int64_t> fields;
    for (std::string name, value; file >> name && std::getline(file, value);) {
      fields[name] = std::strtoll(value.c_str(), nullptr, /*base=*/0);
    }
    if (!fields.contains("map_id:") || !map_ids.insert(fields["map_id:"]).second) continue;
    if (fields["map_type:"] == BPF_MAP_TYPE_RINGBUF) {
      total -= fields["max_entries:"];  // Its data is mapped twice.
    } else if ((fields["map_flags:"] & BPF_F_MMAPABLE) == 0) {
      total += fields["memlock:"];
    }
  }
  return std::max<int64_t>(total, 0);
}

std::map<std::string, ThreadTimes> ReadThreadTimes(pid_t pid) {
  constexpr int kUserTimeColumn = 12;  // Counted from the end of the name.
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  std::map<std::string, ThreadTimes> threads;
  std::error_code error;  // The process may exit at any time.
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), error);
       entry != end(entry); entry.increment(error)) {
    std::ifstream statistics(entry->path() / "stat");
    std::string word;
    std::string name;
    std::getline(std::getline(statistics, word, '('), name, ')');
    for (int column = 1; column < kUserTimeColumn; ++column) statistics >> word;
    int64_t user_tick_count = 0;
    int64_t system_tick_count = 0;
    if (!(statistics >> user_tick_count >> system_tick_count)) continue;
    int64_t runnable_ns = 0;
    std::ifstream(entry->path() / "schedstat") >> word >> runnable_ns;
    ThreadTimes& times = threads[name];
    ++times.thread_count;
    times.user += user_tick_count * tick;
    times.system += system_tick_count * tick;
    times.runnable += runnable_ns * 1ns;
  }
  return threads;
}

}  // namespace shardnat::load
