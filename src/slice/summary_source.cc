#include "slice/summary_source.h"

#include <algorithm>
#include <array>
#include <utility>

#include "wire/records.h"

namespace shardnat::slice {
namespace {

constexpr size_t kMaxPageSize = 1152;

}  // namespace

void SummarySource::PublishSummaries(MapVersion version, HashesByHome hashes) {
  ++id_;
  version_ = version;
  hashes_ = std::move(hashes);
  for (const auto& [home, request] : std::exchange(deferred_requests_, {})) {
    AnswerOrDeferRequest(home, request);
  }
}

bool SummarySource::HandleRequest(SliceId home, Bytes bytes) {
  const auto request = wire::DecodeRecord<SummaryRequest>(bytes);
  if (request) AnswerOrDeferRequest(home, *request);
  return request.has_value();
}

void SummarySource::AnswerOrDeferRequest(SliceId home, const SummaryRequest& request) {
  if (version_ < request.min_version) {
    deferred_requests_[home] = request;
    return;
  }
  const std::vector<FlowHash>& hashes = hashes_[home];
  const SummaryPageHeader header{.id = id_,
                                 .offset = request.id == id_ ? request.offset : 0,
                                 .version = version_,
                                 .total_count = hashes.size()};
  std::array<uint8_t, kMaxPageSize> page;
  StoreUnaligned(page.data(), header);
  size_t size = sizeof(header);
  for (size_t index = header.offset; index < hashes.size() && size < page.size(); ++index) {
    StoreUnaligned(&page[size], hashes[index]);
    size += sizeof(FlowHash);
  }
  context_.output.SendMessage(home, tunnel::Topic::kSummaryPage, {page.data(), size});
}

}  // namespace shardnat::slice
