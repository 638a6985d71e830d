#pragma once

#include <memory>
#include <semaphore>

#include "absl/cleanup/cleanup.h"
#include "admin/server.h"
#include "base/status.h"

namespace shardnat::admin {

// Leaves one of a listener's four handler threads to `status` while the disk blocks reads.
class DiskReaders {
 public:
  // The result fails with kResourceExhausted while all readers are busy.
  Server::CallHandler LimitHandler(Server::CallHandler handler) const {
    return [readers = readers_, handler = std::move(handler)](
               const nlohmann::json& body) -> absl::StatusOr<nlohmann::json> {
      if (!readers->try_acquire()) {
        return MakeError(absl::StatusCode::kResourceExhausted,
                         "{} earlier queries are still reading the disk", kMaxReaderCount);
      }
      const absl::Cleanup release = [&] { readers->release(); };
      return handler(body);
    };
  }

 private:
  static constexpr int kMaxReaderCount = 3;

  std::shared_ptr<std::counting_semaphore<>> readers_ =
      std::make_shared<std::counting_semaphore<>>(kMaxReaderCount);
};

}  // namespace shardnat::admin
