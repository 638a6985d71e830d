#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "absl/status/status.h"
#include "base/time.h"
#include "os/file.h"

namespace shardnat::os {

// A small file that a running node replaces. A stalled disk fails a write, as a full one does.
class StateFile {
 public:
  static constexpr Duration kWriteTimeout = 3s;

  explicit StateFile(std::filesystem::path path, mode_t mode = kPublicFileMode);

  const std::filesystem::path& GetPath() const;
  // Creates the parent directory and calls WriteFileAtomically() on another thread. Fails with
  // kDeadlineExceeded once this or an earlier write has taken kWriteTimeout. If the disk recovers,
  // the file then gets the `content` of the latest call.
  absl::Status Write(std::string content);
  // Whether the disk has yet to answer a write. The kernel ends no process before then.
  bool HasPendingWrite() const;
  // Whether the latest write has failed, or has timed out and is still pending.
  bool HasFailed() const;

 private:
  struct Writer;

  std::shared_ptr<Writer> writer_;  // Its thread may outlive this object.
};

}  // namespace shardnat::os
