"""What kernel sockets see when a gateway crashes silently under light load."""

import contextlib
import time
from collections.abc import Callable

from harness.cluster import Cluster
from harness.flow_driver import Network
from harness.traffic import Traffic

from .cases import Figures
from .linux_pair import LinuxPair
from .shardnat_gateway import ClusterOptions
from .testbed import BenchmarkError, open_testbed

UDP_FLOW_COUNT = 16
UDP_INTERVAL_S = 0.002
TCP_FLOW_COUNT = 200
SETTLING_TIME_S = 1.5


def _measure_crash(network: Network, crash_gateway: Callable[[], None]) -> Figures:
    traffic = Traffic(network)
    try:
        tcp_flows = traffic.open_request_flows(TCP_FLOW_COUNT)
        udp_flows = traffic.open_flows(UDP_FLOW_COUNT, UDP_INTERVAL_S, protocols=["udp"])
        time.sleep(SETTLING_TIME_S)
        traffic.reset_statistics()
        crash_gateway()
        time.sleep(SETTLING_TIME_S)
        traffic.audit_flows()
    except AssertionError as error:
        raise BenchmarkError(str(error)) from error
    finally:
        traffic.stop()
    directions = [direction for flow in udp_flows for direction in (flow.outbound, flow.inbound)]
    return {"packet_gap_ms": 1000 * traffic.get_max_gap_s(udp_flows),
            "tcp_request_stall_ms": 1000 * traffic.get_max_gap_s(tcp_flows),
            "lost_udp_packets": sum(number < direction.get_next_expected()
                                    for direction in directions for number in direction.missing),
            "duplicate_udp_packets": sum(direction.duplicate_count for direction in directions)}


def measure_shardnat_failover(options: ClusterOptions) -> Figures:
    with open_testbed() as testbed:
        cluster = Cluster(testbed.directory / "cluster")
        try:
            cluster.start(dict(setting.partition("=")[::2] for setting in options.settings),
                          shards=options.shard_count)
            return _measure_crash(cluster, lambda: cluster.crash_node("shard-0"))
        finally:
            cluster.stop()


def measure_peer_failover() -> Figures:
    with open_testbed() as testbed, contextlib.closing(LinuxPair(testbed)) as pair:
        return _measure_crash(pair, pair.crash_primary)
