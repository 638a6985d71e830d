#pragma once

#include <vector>

#include "fastpath/session_writer.h"
#include "fastpath/slice_writer.h"
#include "nat/session_mirror.h"

namespace shardnat::slice {

// The fast path's copy of one session table. It translates nothing before Activate().
class FastTable final : public nat::SessionMirror {
 public:
  // Both writers must outlive the table.
  FastTable(SliceId slice, fastpath::SliceWriter& slice_writer,
            fastpath::SessionWriter& session_writer);
  ~FastTable() override;

  fastpath::TableGeneration generation() const { return generation_; }
  // Makes it the slice's table.
  void Activate() { slice_writer_.ActivateTable(generation_, /*is_complete=*/false); }
  // Only for the slice's table. Lets the fast path drop replies that match no session, unless it
  // lacks one or the worker `needs_unmatched_packets`.
  void PublishCompleteness(bool needs_unmatched_packets) {
    slice_writer_.SetComplete(missing_count_ == 0 && !needs_unmatched_packets);
  }
  // For a table that is no longer the slice's. Returns true once no session remains.
  bool RemoveSomeSessions();

  void UpdateSession(nat::SessionId id, const nat::Session& session, bool is_vm_silent) override;
  void RemoveSession(nat::SessionId id) override;
  std::optional<nat::MirroredActivity> ReadActivity(Time now, nat::SessionId id) const override;
  // Whether the fast path has translated a FIN or RST of the session.
  bool HasTranslatedClose(nat::SessionId id) const;

 private:
  // The values of `indexes_` that are not a fastpath::SessionIndex.
  static constexpr uint32_t kUnused = UINT32_MAX;
  static constexpr uint32_t kMissing = UINT32_MAX - 1;  // The fast path had no room.

  bool IsInstalled(nat::SessionId id) const {
    return id < indexes_.size() && indexes_[id] < kMissing;
  }

  const SliceId slice_;
  fastpath::SliceWriter& slice_writer_;
  fastpath::SessionWriter& session_writer_;
  const fastpath::TableGeneration generation_;
  std::vector<uint32_t> indexes_;  // By nat::SessionId.
  uint32_t missing_count_ = 0;
};

nat::TcpTracker::LastSegments ToLastSegments(
    const std::array<fastpath::SequenceNumbers, 2>& numbers);

}  // namespace shardnat::slice
