#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace shardnat::wire {

// Reuses buffers of one size, the most recently released first. Their contents are arbitrary.
class BufferPool {
 public:
  using Buffer = std::unique_ptr<uint8_t[]>;

  explicit BufferPool(size_t buffer_size) : buffer_size_(buffer_size) {}

  size_t GetBufferSize() const { return buffer_size_; }

  Buffer AcquireBuffer() {
    if (free_buffers_.empty()) return std::make_unique_for_overwrite<uint8_t[]>(buffer_size_);
    Buffer buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
    return buffer;
  }
  void ReleaseBuffer(Buffer buffer) { free_buffers_.push_back(std::move(buffer)); }

 private:
  size_t buffer_size_;
  std::vector<Buffer> free_buffers_;
};

}  // namespace shardnat::wire
