#pragma once

// The predicates over an observed run. Each function sets its metrics in the verdict.

#include <vector>

#include "load/checker/observed_run.h"
#include "load/checker/verdict.h"

namespace shardnat::load {

// P0: misdelivered, corrupted, duplicated and invalid packets. Defined in packet_defects.cc.
void CheckPacketDefects(const ObservedRun& run, Verdict& verdict);

// P0 and P1: broken flows, lost mappings and late recovery. Defined in flow_survival.cc.
void CheckFlowSurvival(const ObservedRun& run, Verdict& verdict);

// P1: the probes' stalls, and the time until slices are protected again. Defined in stalls.cc.
void CheckStalls(const ObservedRun& run, Verdict& verdict);

// P2: double bindings and early reuse of a public endpoint. Defined in bindings.cc.
void CheckBindings(const ObservedRun& run, Verdict& verdict);

// Sessions that remain after their flows have ended. Defined in leftover_sessions.cc.
void CheckLeftoverSessions(const ObservedRun& run, Verdict& verdict);

// Flows on another address than their tenant's allocation allows. Defined in addresses.cc.
void CheckAddresses(const ObservedRun& run, Verdict& verdict);

// P3: drains, added shards and route changes. Defined in placement.cc.
void CheckPlacement(const ObservedRun& run, Verdict& verdict);

// P4: admissions by isolated shards, and the refusal counters. Defined in refusals.cc.
void CheckRefusals(const ObservedRun& run, Verdict& verdict);

// P5: admissions above a session cap. Defined in session_caps.cc.
void CheckSessionCaps(const ObservedRun& run, Verdict& verdict);

// P6: connect failures, packet loss and first-packet delay. Defined in admission.cc.
void CheckAdmission(const ObservedRun& run, Verdict& verdict);

// The load that was carried, and its cost. Defined in load_metrics.cc.
void MeasureLoad(const ObservedRun& run, Verdict& verdict);

// Whether the harness did its own job. Defined in validity.cc.
void CheckValidity(const ObservedRun& run, Verdict& verdict);

}  // namespace shardnat::load
