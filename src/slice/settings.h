#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "nat/settings.h"
#include "packet/reassembler.h"
#include "quota/quota_manager.h"
#include "replication/replicated_state.h"

namespace shardnat::slice {

struct Settings {
  nat::Settings nat;
  quota::QuotaSettings quota;
  packet::ReassemblerSettings reassembly;

  // How long a packet waits for each of the buddy, a grant and a map. It is shorter than TCP's
  // initial retransmission timeout.
  Duration first_packet_timeout = 900ms;
  // A packet that renews an overdue session waits for the commit of its Update, or for proof that
  // the owner was still the owner this long after the Update. A new owner whose log may lag by
  // nearly this much renews all sessions.
  Duration renewal_commit_timeout = 400ms;
  // The interval between a previous holder's searches for buckets in which it has no session left.
  Duration release_scan_interval = 1s;

  // The memory of one slice's waiting packets. One tenant can use at most half of it.
  size_t max_waiting_bytes = 8 << 20;
  // Of a snapshot's chunk of sessions and released ports. At least nat::kMaxEncodedRecordSize.
  size_t max_session_chunk_size = replication::kMaxRecordSize;
  // The RSTs and ICMP errors that one slice originates for one tenant.
  uint32_t max_responses_per_second = 10'000;
};

absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::slice
