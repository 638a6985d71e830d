"""Two billing systems follow the usage cursor through faults that span the ends of minutes. Needs
root, and takes 5 minutes.

Usage: python3 -m pytest tests/e2e/exhaustive_usage.py -rP
"""

import contextlib
import shutil
import time
from typing import Callable

from harness.api import Api
from harness.billing import BillingClient, sum_records
from harness.cluster import Cluster
from harness.traffic import Traffic
from harness.usage_files import get_usage_directory
from harness.waiting import wait_until


def sleep_until_second(second: float) -> None:
    time.sleep((second - time.time()) % 60)


def wait_for_status_check(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "`status --check` succeeds", 90)


def inject_faults(cluster: Cluster) -> None:
    sleep_until_second(45)
    cluster.partition_nodes(["shard-0", "router-0", "host-0"],
                            ["shard-1", "shard-2", "shard-3", "router-1", "host-1", "etcd-0",
                             "api-0"])
    sleep_until_second(12)
    cluster.heal_partitions()
    wait_for_status_check(cluster)
    for shard in ("shard-1", "shard-0"):
        cluster.stop_node(shard)
        shutil.rmtree(get_usage_directory(cluster, shard))
        cluster.start_node(shard)
        wait_for_status_check(cluster)

    sleep_until_second(59.5)
    cluster.pause_node("shard-2")
    sleep_until_second(4.3)
    cluster.resume_node("shard-2")
    wait_for_status_check(cluster)
    cluster.run("cluster", "kill", "shard-3")
    cluster.start_node("shard-3")
    wait_for_status_check(cluster)

    sleep_until_second(50)  # Its last counts are on its own disk only.
    cluster.partition_nodes(["shard-1"], ["shard-0", "shard-2", "shard-3"])
    sleep_until_second(58)
    cluster.crash_node("shard-1")
    cluster.heal_partitions()
    sleep_until_second(10)
    cluster.start_node("shard-1")
    wait_for_status_check(cluster)


def test_cursor_equals_the_later_sum(start_cluster: Callable[..., Cluster],
                                     start_traffic: Callable[[Cluster], Traffic],
                                     cleanup: contextlib.ExitStack) -> None:
    cluster = start_cluster()
    api = Api(cluster)
    clients = [BillingClient(api), BillingClient(api, page_size=1)]
    for client in clients:
        cleanup.callback(client.stop)
    traffic = start_traffic(cluster)
    flows = traffic.open_flows(48, 0.1, protocols=["udp"])
    inject_faults(cluster)
    traffic.stop()
    for tenant in (1, 2):
        cluster.run("tenant", "set", tenant, "--udp-timeout=2s")
    cluster.run("shard", "drain", "shard-0", "--wait")
    cluster.run("shard", "remove", "shard-0")
    cluster.crash_node("shard-0")
    end_time = time.time()
    wait_until(lambda: all(client.get_position() > end_time for client in clients),
               "the cursors have passed the traffic", 90)
    for client in clients:
        assert client.list_violations([1, 2]) == []
    assert clients[0].records == clients[1].records
    billed = sum_records(clients[0].records)
    assert billed == sum_records(cluster.run_json("tenant", "usage", tenant) for tenant in (1, 2))
    sent_count = sum(flow.outbound.sent_count for flow in flows)
    delivered_count = sent_count - sum(len(flow.outbound.missing) for flow in flows)
    print(f"sent: {sent_count}, delivered: {delivered_count}, billed: {billed['outbound_packets']},"
          f" statuses: {clients[0].status_counts}")
    assert 0 < billed["outbound_packets"] <= sent_count
