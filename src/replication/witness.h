#pragma once

// Other shards as witnesses of a takeover or a reset: whether they hear the slice's owner, and
// whether they know a later record, which a store that was restored from a backup may have lost.

#include <optional>
#include <vector>

#include "replication/messages.h"

namespace shardnat::replication {

// `known_generation` is that of the newest record of `slice` that this worker knows, or 0. Opens
// the link to the owner if necessary, so that the answer to a repeated query can differ.
WitnessReport AnswerWitnessQuery(Environment& environment, SliceId slice, const WitnessQuery& query,
                                 uint64_t known_generation);

// Whether `record` had replaced the owner of `query` by the generation of `query`. The queried
// record may then be a swap that the store lost, and that a backup has brought back.
bool HasReplacedOwner(const store::SliceRecord& record, const WitnessQuery& query);

// Queries this shard's first candidates for buddy about one version of a record.
class WitnessSet {
 public:
  struct Summary {
    bool AreAllSilent() const { return witness_count > 0 && report_count == 0; }
    // Shards of this worker's failure domain also answer if that whole domain is cut off.
    bool MayBeIsolated() const {
      return AreAllSilent() || (has_external_witness && !has_external_report);
    }

    size_t witness_count = 0;
    size_t report_count = 0;
    bool has_external_witness = false;  // In another failure domain.
    bool has_external_report = false;
    bool is_report_pending = false;  // From a witness with a healthy link.
    bool is_owner_heard = false;
    bool is_record_outdated = false;
  };

  // `excluded_shard` is not queried.
  WitnessSet(Context& context, const store::SliceRecord& record,
             std::optional<ShardId> excluded_shard);

  void SendQueries();
  void HandleReport(Time now, ShardId sender, const WitnessReport& report);
  // Uses the latest report of each witness, for Settings::lease after its arrival.
  Summary Summarize(Time now) const;

 private:
  struct Witness {
    ShardId shard{};
    bool is_external = false;
    WitnessReport report;
    Time expiry_time = Time::min();
  };

  Context& context_;
  const SliceId slice_;
  const WitnessQuery query_;
  std::vector<Witness> witnesses_;
};

}  // namespace shardnat::replication
