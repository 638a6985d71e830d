#include "slice/refusal_statistics.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

constexpr size_t kMaxCandidateCount = 16;

}  // namespace

void RefusalStatistics::RecordRefusal(const packet::FlowKey& flow, Refusal reason) {
  totals_.Add(reason);
  Tenant& tenant = tenants_[flow.tenant];
  tenant.counts.Add(reason);

  std::vector<Candidate>& candidates = tenant.candidates;
  auto match = std::find_if(candidates.begin(), candidates.end(), [&](const Candidate& candidate) {
    return candidate.source.inside_address == flow.inside.address &&
           candidate.source.remote == flow.remote && candidate.source.reason == reason;
  });
  if (match == candidates.end()) {
    if (candidates.size() < kMaxCandidateCount) candidates.emplace_back();
    match = std::min_element(
        candidates.begin(), candidates.end(),
        [](const Candidate& left, const Candidate& right) { return left.weight < right.weight; });
    match->source = {flow.inside.address, flow.remote, reason};
  }
  ++match->source.packet_count;
  ++match->weight;
}

void RefusalStatistics::AddTenantCounts(TenantRefusals& total) const {
  for (const auto& [id, tenant] : tenants_) {
    Counters<Refusal>& counts = total[id];
    for (size_t index = 0; index < static_cast<size_t>(Refusal::kCount); ++index) {
      const auto reason = static_cast<Refusal>(index);
      counts.Add(reason, tenant.counts.Get(reason));
    }
  }
}

std::vector<TenantId> RefusalStatistics::ListTenants() const {
  std::vector<TenantId> ids;
  ids.reserve(tenants_.size());
  for (const auto& [id, tenant] : tenants_) ids.push_back(id);
  return ids;
}

void RefusalStatistics::FillTenantStatus(TenantStatus& status) const {
  const auto found = tenants_.find(status.tenant);
  if (found == tenants_.end()) return;
  status.refusals = found->second.counts;
  for (const Candidate& candidate : found->second.candidates) {
    status.refusal_sources.push_back(candidate.source);
  }
}

}  // namespace shardnat::slice
