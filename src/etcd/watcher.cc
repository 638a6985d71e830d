#include "etcd/watcher.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "etcd/messages.h"

namespace shardnat::etcd {
namespace {

constexpr Duration kListingTimeout = 3s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1s;

}  // namespace

void Watcher::Start(std::function<void(store::ClusterStatePointer)> on_state) {
  on_state_ = std::move(on_state);
  RequestListing();
}

void Watcher::RequestListing() {
  caller_.StartCall(kRangePath, EncodeListingRequest(), kListingTimeout,
                    [this](const auto& response) {
                      if (const absl::Status status = HandleListing(response); !status.ok()) {
                        RestartAfterError(status);
                      }
                    });
}

absl::Status Watcher::HandleListing(const absl::StatusOr<HedgedCaller::Response>& response) {
  RETURN_IF_ERROR(response.status());
  ASSIGN_OR_RETURN(const EntryBatch listing, DecodeRangeResponse(response->body));
  if (std::exchange(has_logged_outage_, false)) spdlog::info("etcd is reachable again");
  on_state_(builder_.ApplyListing(listing.revision, listing.entries));

  watch_error_ = absl::OkStatus();
  HttpLoop::Request request{response->member_index, kWatchPath,
                            EncodeWatchRequest(listing.revision + 1)};
  request.on_line = [this](std::string_view line) {
    watch_error_ = HandleWatchLine(line);
    return watch_error_.ok();
  };
  request.on_completion = [this](const absl::StatusOr<std::string>& body) {
    watch_error_.Update(body.ok() ? absl::UnavailableError("etcd ended the watch") : body.status());
    RestartAfterError(watch_error_);
  };
  watch_ = loop_.StartTransfer(std::move(request));
  ScheduleProbe(response->member_index);
  return absl::OkStatus();
}

absl::Status Watcher::HandleWatchLine(std::string_view line) {
  ASSIGN_OR_RETURN(const EntryBatch changes, DecodeWatchResponse(line));
  if (!changes.entries.empty()) on_state_(builder_.ApplyChanges(changes.revision, changes.entries));
  return absl::OkStatus();
}

// A watch on a member that is dead, paused or without quorum stays open and silent. A linearizable
// read on the same member fails in all three cases.
void Watcher::ScheduleProbe(size_t member_index) {
  HttpLoop::Request request{member_index, kRangePath, EncodeProbeRequest(), kProbeTimeout};
  request.on_completion = [this, member_index, watch = watch_](const auto& body) {
    if (watch != watch_) return;
    if (body.ok()) {
      ScheduleProbe(member_index);
    } else {
      RestartAfterError(body.status());
    }
  };
  loop_.ScheduleTask(kProbeInterval, [this, request] { loop_.StartTransfer(request); });
}

void Watcher::RestartAfterError(const absl::Status& error) {
  if (!std::exchange(has_logged_outage_, true)) {
    spdlog::warn("the etcd watch is interrupted: {}", std::string(error.message()));
  }
  if (watch_) loop_.CancelTransfer(*std::exchange(watch_, std::nullopt));
  loop_.ScheduleTask(kRetryDelay, [this] { RequestListing(); });
}

}  // namespace shardnat::etcd
