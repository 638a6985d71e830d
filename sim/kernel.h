#pragma once

#include <deque>
#include <functional>
#include <span>

#include "sim/worker.h"

namespace shardnat::sim {

// The XDP program of one machine. It handles each frame on arrival, whatever its process does.
class Kernel {
 public:
  virtual ~Kernel() = default;
  // Returns false to pass the datagram on to its socket.
  virtual bool TakeDatagram(Endpoint source, Endpoint destination, Network::Buffer& datagram) = 0;
  // See server::Worker::LastReader.
  virtual bool ReadLastInput(int /*worker_index*/, Time /*now*/, InputState /*input_state*/) {
    return false;
  }
};

// The bounded queue from a Kernel to the core that `worker` runs now.
template <typename Record>
class KernelQueue {
 public:
  using Reader = std::function<void(Time now, std::span<const Record> records)>;

  KernelQueue(Worker& worker, size_t capacity, Reader reader)
      : worker_(worker),
        run_number_(worker.run_number()),
        capacity_(capacity),
        reader_(std::move(reader)) {}

  bool TryPush(Record record) {
    // A simulated worker needs no CPU time, so only one that does not run lets the queue fill.
    const bool is_reading = worker_.run_number() == run_number_ && !worker_.IsPaused();
    if (!is_reading && records_.size() >= capacity_) return false;
    records_.push_back(std::move(record));
    if (records_.size() == 1) ScheduleRead();
    return true;
  }

 private:
  static constexpr size_t kMaxRecordsPerRead = 256;

  void ScheduleRead() {
    if (worker_.run_number() != run_number_) return;
    worker_.QueueInput([this](Time now) {
      const auto end = records_.begin() + std::min(records_.size(), kMaxRecordsPerRead);
      const std::vector<Record> batch(std::make_move_iterator(records_.begin()),
                                      std::make_move_iterator(end));
      records_.erase(records_.begin(), end);
      if (!records_.empty()) ScheduleRead();
      reader_(now, batch);
    });
  }

  Worker& worker_;
  const uint64_t run_number_;
  const size_t capacity_;
  const Reader reader_;
  std::deque<Record> records_;
};

}  // namespace shardnat::sim
