"""The operator's process: configures the tenants and samples `shardnat status`."""

import time

from audit import plan as parameters
from audit.plan import Plan
from audit.records import Recorder, Session, Status
from harness.cluster import Cluster, Json, is_recovered

_SAMPLE_INTERVAL_S = 0.25
_VM_IDS_PER_TENANT = 1000
_SHARD_FIELDS = ("state", "pid", "refused")
_SLICE_FIELDS = ("native_shard", "owner", "buddy", "epoch", "problem", "session_count",
                 "reset_count", "ports", "closed_seconds", "referral_count")


def observe_cluster(cluster: Cluster, plan: Plan, recorder: Recorder) -> None:
    """Must start before the plan's start time. Returns at its stop time."""
    cluster.run("tenant", "set", parameters.CAPPED_TENANT,
                f"--session-cap={parameters.SESSION_CAP}")
    cluster.run("tenant", "set", parameters.SHORT_TIMEOUT_TENANT,
                f"--tcp-established-timeout={parameters.SHORT_TCP_TIMEOUT_S}s")
    _sample_status(cluster, recorder, plan.close_time)
    _record_sessions(cluster, recorder)
    _sample_status(cluster, recorder, plan.expiry_time)
    for tenant in parameters.TENANTS:
        cluster.run("tenant", "set", tenant, f"--udp-timeout={parameters.FINAL_TIMEOUT_S}s",
                    f"--tcp-established-timeout={parameters.FINAL_TIMEOUT_S}s")
    _sample_status(cluster, recorder, plan.stop_time)


def _record_sessions(cluster: Cluster, recorder: Recorder) -> None:
    start_time = time.time()
    for row in cluster.run_json("session", "list", check=False)["sessions"]:
        if row["protocol"] == "tcp":
            recorder.write(Session(start_time, row["tenant"], row["vm"] % _VM_IDS_PER_TENANT,
                                   int(row["inside"].partition(":")[2]),
                                   row["remote"].partition(":")[0], row["state"]))


def _is_gateway_healthy(status: Json) -> bool:
    """Unlike `healthy`, it ignores failed hosts, so that their faults suspend no check."""
    kinds = {row["kind"] for row in status["problems"]
             if row["severity"] == "critical" or row["kind"] in ("etcd_lost_data", "slice_relayed")}
    kinds -= {"slice_closed", "ports_exhausted"}
    return is_recovered(status) or (bool(kinds) and kinds <= {"host_down", "host_not_ready"})


def _sample_status(cluster: Cluster, recorder: Recorder, end_time: float) -> None:
    while (start_time := time.time()) < end_time:
        status = cluster.get_status()
        recorder.write(Status(
            start_time, time.time(), _is_gateway_healthy(status),
            {row["id"]: {key: row.get(key) for key in _SHARD_FIELDS} for row in status["shards"]},
            {row["prefix"]: {key: row.get(key) for key in _SLICE_FIELDS}
             for row in status["slices"]}))
        time.sleep(_SAMPLE_INTERVAL_S)
