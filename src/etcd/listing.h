#pragma once

#include <functional>
#include <span>

#include "etcd/http_loop.h"
#include "etcd/messages.h"

namespace shardnat::etcd {

struct ListingRequest {
  size_t member_index = 0;
  std::vector<KeyRange> ranges;  // At least one.
  Duration page_timeout{};       // For each page, including its retries.
  // Receives the existing keys of one part of `ranges` after another.
  std::function<void(const KeyRange& range, std::span<const store::KeyValue> entries)> on_page;
  // Receives the revision of all pages, or kUnavailable.
  std::function<void(absl::StatusOr<store::Revision>)> on_completion;
};

// Reads `request.ranges` linearizably at one revision, in pages that each occupy etcd and the
// loop's thread only briefly. Call it on the loop's thread.
void StartListing(HttpLoop& loop, ListingRequest request);

}  // namespace shardnat::etcd
