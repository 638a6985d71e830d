#include "etcd/listing.h"

#include <algorithm>

#include "base/status.h"
#include "etcd/backoff.h"

namespace shardnat::etcd {
namespace {

constexpr size_t kPageSize = 1000;
// One failed request must not discard the pages before it.
constexpr int kMaxAttemptsPerPage = 3;

class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(HttpLoop& loop, ListingRequest request)
      : loop_(loop),
        request_(std::move(request)),
        pending_ranges_(request_.ranges.rbegin(), request_.ranges.rend()) {}

  void StartPage() {
    page_deadline_ = Time::clock::now() + request_.page_timeout;
    attempt_count_ = 0;
    backoff_.Reset();
    SendRequest();
  }

 private:
  void SendRequest() {
    ++attempt_count_;
    loop_.StartTransfer(
        {.member_index = request_.member_index,
         .path = kRangePath,
         .body = EncodePageRequest(pending_ranges_.back(), kPageSize, revision_),
         .timeout = std::max<Duration>(page_deadline_ - Time::clock::now(), 1ms),
         .on_completion = [self = shared_from_this()](const absl::StatusOr<std::string>& body) {
           self->ContinueAfter(body.ok() ? self->HandlePage(*body) : body.status());
         }});
  }

  void ContinueAfter(const absl::Status& page_status) {
    if (page_status.ok()) {
      return pending_ranges_.empty() ? request_.on_completion(revision_) : StartPage();
    }
    const Duration delay = backoff_.DrawDelay();
    if (attempt_count_ == kMaxAttemptsPerPage || Time::clock::now() + delay >= page_deadline_) {
      return request_.on_completion(page_status);
    }
    loop_.ScheduleTask(delay, [self = shared_from_this()] { self->SendRequest(); });
  }

  absl::Status HandlePage(std::string_view body) {
    ASSIGN_OR_RETURN(const EntryBatch page, DecodeRangeResponse(body));
    if (revision_ == 0) revision_ = page.revision;
    KeyRange range = std::move(pending_ranges_.back());
    pending_ranges_.pop_back();
    if (page.entries.size() == kPageSize) {
      PushRemainder(page.entries.front().key, page.entries.back().key, range.end);
      range.end = page.entries.back().key + '\0';
    }
    request_.on_page(range, page.entries);
    return absl::OkStatus();
  }

  // etcd visits every key of a requested range, whatever the limit, and blocks writes meanwhile. To
  // keep a listing from taking quadratic time, the keys after `last_key` are split where each
  // prefix that the page's keys share ends.
  void PushRemainder(std::string_view first_key, const std::string& last_key, std::string end) {
    for (size_t length = 1; first_key.starts_with(last_key.substr(0, length)); ++length) {
      std::string boundary = MakePrefixRange(last_key.substr(0, length)).end;
      if (boundary <= last_key || boundary >= end) continue;
      pending_ranges_.push_back({boundary, std::exchange(end, boundary)});
    }
    pending_ranges_.push_back({last_key + '\0', std::move(end)});
  }

  HttpLoop& loop_;
  const ListingRequest request_;
  std::vector<KeyRange> pending_ranges_;  // The next one is at the back.
  store::Revision revision_ = 0;          // 0 before the first page.
  Time page_deadline_;
  int attempt_count_ = 0;
  Backoff backoff_{20ms, 200ms};
};

}  // namespace

void StartListing(HttpLoop& loop, ListingRequest request) {
  std::make_shared<Listing>(loop, std::move(request))->StartPage();
}

}  // namespace shardnat::etcd
