#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "load/record/part_group.h"
#include "os/clock.h"
#include "os/file_descriptor.h"

namespace shardnat::load {

// A PartGroup with a TCP connection between each two parts. They are not authenticated.
class PartNetwork final : public PartGroup {
 public:
  struct Config {
    std::vector<Endpoint> endpoints;  // One for each part.
    size_t index = 0;
    std::function<bool()> is_interrupted;
    Duration connect_timeout = 2min;
    std::function<Time()> read_clock = os::ReadClock;
  };

  // Waits until all parts have called it.
  static absl::StatusOr<std::unique_ptr<PartNetwork>> Connect(Config config);

  size_t GetIndex() const override { return config_.index; }
  size_t GetCount() const override { return config_.endpoints.size(); }
  absl::Status GetStatus() const override;
  absl::Status CheckConnections() const override;
  std::vector<std::string> ExchangeMessages(std::vector<std::string> messages) override;
  std::vector<ClockOffset> MeasureClocks() override;

 private:
  // A message to one part, a message from it, or both. Each is preceded by its size.
  struct Transfer {
    size_t part = 0;
    const std::string* output = nullptr;  // Null once it is complete.
    std::string* input = nullptr;         // Likewise.
    uint64_t input_size = 0;
    size_t sent_count = 0;
    size_t received_count = 0;
  };

  explicit PartNetwork(Config config) : config_(std::move(config)), sockets_(GetCount()) {}

  absl::Status ConnectToPart(size_t part);
  absl::Status AcceptPart(const os::FileDescriptor& listener);
  // Returns false after a failure, also an earlier one.
  bool CompleteTransfers(std::vector<Transfer> transfers);
  // Returns false if the connection has ended.
  bool AdvanceTransfer(Transfer& transfer);
  ClockOffset MeasureClockOf(size_t part);
  absl::Status DescribeLostPart(size_t part) const;

  const Config config_;
  std::vector<os::FileDescriptor> sockets_;  // By part.
  mutable std::mutex mutex_;
  absl::Status status_;  // Guarded by mutex_.
};

}  // namespace shardnat::load
