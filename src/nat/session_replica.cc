#include "nat/session_replica.h"

#include "base/check.h"

namespace shardnat::nat {

SessionReplica::SessionReplica(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
                               SessionDelegate& delegate, SessionPool& pool,
                               FlowEventSink* flow_events, PortSpace::Options port_options)
    : table_(settings, prefix, random, now, delegate, pool, flow_events, port_options),
      applier_(table_),
      logger_(table_, delegate, random.Fork()),
      tracker_(table_, logger_),
      expiry_(table_, logger_, tracker_, Duration(random.DrawBelow(kTickStepInterval.count()))) {}

void SessionReplica::StartOwning(Time now, Inheritance inheritance, Duration lease) {
  SHARDNAT_CHECK(!table_.IsOwned());
  applier_.CommitAppliedRecords(UINT64_MAX);  // The previous owner has those sessions too.
  table_.SetOwned(true);
  table_.lifetimes().StartOwning(now, inheritance, lease);
  expiry_.StartOwning();
  logger_.StartOwning(now);
}

void SessionReplica::StopOwning() {
  logger_.StopOwning();
  table_.SetOwned(false);
}

}  // namespace shardnat::nat
