#include "replication/witness.h"

#include <algorithm>

#include "replication/buddy_order.h"

namespace shardnat::replication {
namespace {

// Bounds the links that the failure of one shard opens.
constexpr size_t kMaxWitnessCount = 8;

}  // namespace

WitnessReport AnswerWitnessQuery(Environment& environment, SliceId slice, const WitnessQuery& query,
                                 uint64_t known_generation) {
  const PeerLink link = environment.GetPeerLink(slice, query.owner.shard);
  return {.generation = query.generation,
          .hears_owner = link.is_up && link.incarnation == query.owner.incarnation,
          .knows_later_record = known_generation > query.generation};
}

bool HasReplacedOwner(const store::SliceRecord& record, const WitnessQuery& query) {
  return record.generation >= query.generation && record.owner != query.owner &&
         record.buddy != query.owner;
}

WitnessSet::WitnessSet(Context& context, const store::SliceRecord& record,
                       std::optional<ShardId> excluded_shard)
    : context_(context), slice_(record.id), query_{record.generation, record.owner} {
  for (const Candidate& candidate : ListBuddyCandidates(context.environment.GetClusterState(),
                                                        context.self.shard, /*rotation=*/0)) {
    if (witnesses_.size() == kMaxWitnessCount) break;
    if (candidate.replica.shard == excluded_shard) continue;
    witnesses_.push_back({candidate.replica.shard, !candidate.shares_failure_domain});
  }
}

void WitnessSet::SendQueries() {
  for (const Witness& witness : witnesses_) SendMessage(context_, slice_, witness.shard, query_);
}

void WitnessSet::HandleReport(Time now, ShardId sender, const WitnessReport& report) {
  const auto witness = std::ranges::find(witnesses_, sender, &Witness::shard);
  if (witness == witnesses_.end() || report.generation != query_.generation) return;
  witness->report = report;
  witness->expiry_time = now + context_.settings.GetConfirmationTimeout();
}

WitnessSet::Summary WitnessSet::Summarize(Time now) const {
  Summary summary{.witness_count = witnesses_.size()};
  for (const Witness& witness : witnesses_) {
    const PeerLink link = context_.environment.GetPeerLink(slice_, witness.shard);
    summary.has_external_witness |= witness.is_external;
    if (now < witness.expiry_time) {
      ++summary.report_count;
      summary.has_external_report |= witness.is_external;
      // A witness that has failed with the owner never corrects its report.
      summary.is_owner_heard |= witness.report.hears_owner && link.is_up;
      summary.is_record_outdated |= witness.report.knows_later_record;
    } else {
      summary.is_report_pending |= link.is_up && !link.is_degraded;
    }
  }
  return summary;
}

}  // namespace shardnat::replication
