#pragma once

#include <curl/curl.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"
#include "etcd/client_config.h"

namespace shardnat::etcd {

// A thread that runs tasks and concurrent HTTP POST requests to the etcd members.
class HttpLoop {
 public:
  enum class TransferId : uint64_t {};

  struct Request {
    size_t member_index = 0;  // Taken modulo the member count.
    std::string_view path;
    std::string body;
    Duration timeout{};  // 0 for none.
    // If set, receives each line of the response as it arrives. Returning false ends the transfer.
    std::function<bool(std::string_view line)> on_line;
    // Receives the body of a response with status 200, or the error.
    std::function<void(absl::StatusOr<std::string>)> on_completion;
  };

  explicit HttpLoop(ClientConfig config);
  // Joins the thread. Pending tasks and callbacks are discarded.
  ~HttpLoop();

  size_t GetMemberCount() const { return config_.endpoints.size(); }

  // Thread-safe. `task` runs on the loop's thread after `delay`.
  void ScheduleTask(Duration delay, std::function<void()> task);

  // Only from a task or from on_completion.
  TransferId StartTransfer(Request request);
  // Calls no callback. Does nothing if the transfer has completed.
  void CancelTransfer(TransferId id) { transfers_.erase(id); }

 private:
  class Transfer;

  void RunLoop(const std::stop_token& stop_token);
  Duration RunDueTasks();
  void CompleteTransfers();

  const ClientConfig config_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
  std::map<TransferId, std::shared_ptr<Transfer>> transfers_;
  uint64_t transfer_count_ = 0;
  std::mutex task_mutex_;
  std::multimap<Time, std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace shardnat::etcd
