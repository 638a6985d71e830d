"""Records one run on a local cluster."""

import contextlib
import json
import random
import subprocess
import sys
import time
from pathlib import Path

from audit.faults.schedule import inject_faults
from audit.history import History
from audit.plan import FIRST_PORT, HOST_COUNT, LEASE_S, NODE_SETTINGS, TENANTS, Plan, write_plan
from audit.records import Bill, Recorder, Whois, read_records
from harness.api import Api
from harness.billing import BillingClient
from harness.cluster import Cluster

_STARTUP_S = 4.0
_EXIT_TIMEOUT_S = 30.0
_WHOIS_SAMPLE_SIZE = 100
_MIN_WHOIS_BINDING_S = 1.0  # The flow log's times are accurate to about 100 ms.


def record_local_run(seed: int, fabric: str, duration_s: float, has_short_lease: bool,
                     directory: Path) -> None:
    """Leaves the plan, the records, the final status and the nodes' logs in `directory`."""
    cluster = Cluster(directory / "cluster")
    with contextlib.ExitStack() as resources:
        resources.callback(cluster.stop)
        _start_cluster(cluster, seed, fabric, has_short_lease)
        billing_client = BillingClient(Api(cluster))
        resources.callback(billing_client.stop)
        plan = Plan(seed, time.time() + _STARTUP_S, duration_s, has_short_lease=has_short_lease)
        write_plan(plan, directory)
        processes = _spawn_processes(cluster, directory)
        with contextlib.closing(Recorder(directory, "faults")) as recorder:
            inject_faults(cluster, plan, recorder)
        for process in processes:
            if process.wait(max(0, plan.stop_time - time.time()) + _EXIT_TIMEOUT_S) != 0:
                raise subprocess.CalledProcessError(process.returncode, process.args)
        (directory / "status.json").write_text(json.dumps(cluster.get_status()))
        _record_whois_answers(cluster, History(plan, read_records(directory)), directory)
        violations = billing_client.list_violations(TENANTS)
        with contextlib.closing(Recorder(directory, "billing")) as recorder:
            recorder.write(Bill(time.time(), len(billing_client.records), violations))


def _start_cluster(cluster: Cluster, seed: int, fabric: str, has_short_lease: bool) -> None:
    generator = random.Random(f"topology {seed}")
    options = {
        "fabric": fabric,
        "shards": generator.choice([3, 4, 4, 5]),
        "routers": generator.choice([2, 2, 3]),
        "etcd_members": generator.choice([1, 3]),
        "shard_workers": generator.choice([1, 1, 2]),
        "map_delay": generator.choice(["0s", "10s", "10s"]),
    }
    short_lease_settings = {
        "failover.lease": f"{LEASE_S}s",
        "failover.spread_buddies": generator.choice(["false", "false", "true"]),
    }
    settings = short_lease_settings if has_short_lease else {}
    # With the smaller counts the whole cluster is nearly full, and many flows are referred.
    settings["ports.last"] = str(FIRST_PORT + generator.choice([512, 512, 192, 128]) - 1)
    if fabric == "bgp":
        del options["routers"]
    print(f"topology: {options | settings}")
    cluster.start(NODE_SETTINGS | settings, hosts=HOST_COUNT, tenants=len(TENANTS),
                  addresses_per_shard=4, **options)
    # As on a wire, every packet has a checksum, which its receiver verifies.
    cluster.run_in("internet", "ethtool", "-K", "eth0", "tx", "off", "rx", "off")


def _spawn_processes(cluster: Cluster, directory: Path) -> list[subprocess.Popen[str]]:
    def spawn(namespace: str, role: str, *options: str) -> subprocess.Popen[str]:
        return cluster.spawn_in(namespace, "nice", "-n-5", sys.executable, "-B", "-m", "audit",
                                role, directory, *options, start_new_session=True)

    return [spawn("operator", "observer", f"--state-dir={cluster.state_directory}"),
            spawn("internet", "server"),
            *(spawn(f"vm-{tenant}-{host}", "client", f"--tenant={tenant}", f"--host={host}")
              for tenant in TENANTS for host in range(HOST_COUNT))]


def _record_whois_answers(cluster: Cluster, history: History, directory: Path) -> None:
    bindings = [(flow_id, binding) for flow_id, flow in history.flows.items()
                for binding in flow.bindings
                if binding.end_time - binding.start_time > _MIN_WHOIS_BINDING_S]
    random.Random(history.plan.seed).shuffle(bindings)
    with contextlib.closing(Recorder(directory, "whois")) as recorder:
        for flow_id, (start_time, end_time, public_endpoint) in bindings[:_WHOIS_SAMPLE_SIZE]:
            query_time = (start_time + end_time) / 2
            answer = cluster.run_json("session", "whois", public_endpoint,
                                      f"--at={query_time:.3f}", check=False)
            recorder.write(Whois(query_time, flow_id, answer["result"], answer["tenant"],
                                 answer["inside_port"]))
