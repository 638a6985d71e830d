#include "slice/rate_buckets.h"

#include <algorithm>

#include "slice/log_records.h"
#include "slice/rate_buckets.pb.h"

namespace shardnat::slice {
namespace {

constexpr int kMaxBucketsPerRecord = 64;

}  // namespace

Time RateBuckets::GetFullTime(TenantId tenant) const {
  const auto found = full_times_.find(tenant);
  return found == full_times_.end() ? Time::min() : found->second;
}

void RateBuckets::SetFullTime(TenantId tenant, Time time) {
  if (time == GetFullTime(tenant)) return;
  full_times_[tenant] = time;
  unlogged_tenants_.insert(tenant);
}

void RateBuckets::MarkAllUnlogged(Time now) {
  for (const auto& [tenant, time] : full_times_) {
    if (time > now) unlogged_tenants_.insert(tenant);
  }
}

void RateBuckets::LogChanges(Time now, replication::Log& log) {
  while (!unlogged_tenants_.empty() && log.CanAdmit()) {
    proto::RateBucketRecord record;
    while (!unlogged_tenants_.empty() && record.buckets_size() < kMaxBucketsPerRecord) {
      const TenantId tenant = unlogged_tenants_.extract(unlogged_tenants_.begin()).value();
      proto::RateBucketRecord::Bucket& bucket = *record.add_buckets();
      bucket.set_tenant(ToNumber(tenant));
      bucket.set_refill_delay_ns((std::max(GetFullTime(tenant), now) - now) / 1ns);
    }
    LogRecord(kRateBucketRecordType, record, log);
  }
}

absl::Status RateBuckets::ApplyRecord(Time now, Bytes bytes) {
  proto::RateBucketRecord record;
  RETURN_IF_ERROR(ParseRecord(bytes, record));
  for (const proto::RateBucketRecord::Bucket& bucket : record.buckets()) {
    full_times_[TenantId{bucket.tenant()}] = now + bucket.refill_delay_ns() * 1ns;
  }
  return absl::OkStatus();
}

}  // namespace shardnat::slice
