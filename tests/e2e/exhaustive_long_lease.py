"""Keeps flows for 5 minutes without etcd and one shard's machine. Needs root.

Usage: python3 -m pytest tests/e2e/exhaustive_long_lease.py -rP
"""

from typing import Callable

from harness.cluster import Cluster
from harness.long_outage import SETTINGS, check_long_outage
from harness.traffic import Traffic


def test_flows_continue_for_five_minutes(start_cluster: Callable[..., Cluster],
                                         start_traffic: Callable[[Cluster], Traffic]) -> None:
    cluster = start_cluster(shards=4, routers=2, settings=SETTINGS)
    check_long_outage(cluster, start_traffic(cluster), duration_s=300)
