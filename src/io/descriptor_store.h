#pragma once

#include <span>
#include <string_view>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Keeps descriptors open from the end of a process, however it ends, to the start of its successor,
// so that their queues keep filling. A child process holds them. A store's name is unique in its
// network namespace, and only processes of one user exchange descriptors.
class DescriptorStore {
 public:
  // Returns the descriptors of an ended process, and ends its store. Returns none otherwise.
  static std::vector<os::FileDescriptor> TakeDescriptors(std::string_view name);

  // Fails if another store has `name`. It also keeps `state_file`, which is not a socket, and does
  // so for a minute beyond the expiry.
  static absl::StatusOr<DescriptorStore> Start(std::string_view name, int state_file);

  // Replaces the stored descriptors with duplicates of `descriptors`.
  absl::Status SetDescriptors(std::span<const int> descriptors) const;
  // If this process ends, the store closes the descriptors `retention` after the process last ran,
  // or up to 10 ms earlier. A call with an unchanged `retention` does nothing.
  void SetExpiry(Duration retention);

 private:
  DescriptorStore(int writer, int reader) : writer_(writer), reader_(reader) {}

  // A socket pair, whose unread messages hold the descriptors. The child has `reader_` too.
  os::FileDescriptor writer_;
  os::FileDescriptor reader_;
  os::FileDescriptor expiry_timer_;
  Duration retention_{};
  std::jthread timer_thread_;  // Keeps restarting `expiry_timer_`.
};

}  // namespace shardnat::io
