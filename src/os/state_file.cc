#include "os/state_file.h"

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/status.h"

namespace shardnat::os {

struct StateFile::Writer {
  void WritePendingContent() {
    std::unique_lock lock(mutex);
    while (const auto content = std::exchange(pending_content, std::nullopt)) {
      deadline = std::chrono::steady_clock::now() + kWriteTimeout;
      lock.unlock();
      absl::Status result = CreateDirectories(path.parent_path());
      if (result.ok()) result = WriteFileAtomically(path, *content, mode);
      lock.lock();
      status = result;
    }
    deadline.reset();
    has_timed_out = false;
    idle_condition.notify_all();
  }

  std::filesystem::path path;
  mode_t mode = 0;
  std::mutex mutex;  // Guards the members below.
  std::condition_variable idle_condition;
  std::optional<std::string> pending_content;
  std::optional<std::chrono::steady_clock::time_point> deadline;  // Set while the thread runs.
  bool has_timed_out = false;
  absl::Status status;
};

StateFile::StateFile(std::filesystem::path path, mode_t mode)
    : writer_(std::make_shared<Writer>()) {
  writer_->path = std::move(path);
  writer_->mode = mode;
}

const std::filesystem::path& StateFile::GetPath() const { return writer_->path; }

absl::Status StateFile::Write(std::string content) {
  std::unique_lock lock(writer_->mutex);
  writer_->pending_content = std::move(content);
  if (!writer_->deadline) std::thread(&Writer::WritePendingContent, writer_).detach();
  const auto deadline =
      writer_->deadline.value_or(std::chrono::steady_clock::now() + kWriteTimeout);
  writer_->deadline = deadline;
  if (writer_->idle_condition.wait_until(lock, deadline, [&] { return !writer_->deadline; })) {
    return writer_->status;
  }
  writer_->has_timed_out = true;
  return MakeError(absl::StatusCode::kDeadlineExceeded,
                   "cannot write {}: the disk has not answered for {}", GetPath().native(),
                   FormatDuration(kWriteTimeout));
}

bool StateFile::HasPendingWrite() const {
  const std::lock_guard lock(writer_->mutex);
  return writer_->deadline.has_value();
}

bool StateFile::HasFailed() const {
  const std::lock_guard lock(writer_->mutex);
  return writer_->has_timed_out || !writer_->status.ok();
}

}  // namespace shardnat::os
