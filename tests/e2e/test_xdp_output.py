"""Packets that an XDP program translates but cannot send."""

from harness.traffic import select_flows
from harness.waiting import wait_until

SHARD = "shard-0"
MESSAGE_INTERVAL_S = 0.05


def add_uplink(cluster, *options):
    """Restarts SHARD with its default route on a second veth device."""
    namespace = cluster.description["namespace_prefix"] + "border-0"
    cluster.stop_node(SHARD)
    for node, command in [
            (SHARD, f"ip link add eth1 up type veth peer name shard netns {namespace}"),
            ("border-0", "ip link set shard up"),
            ("border-0", "ethtool -K shard gro on"),
            ("border-0", "ip address add 192.0.2.9/30 dev shard"),
            (SHARD, "ip address add 192.0.2.10/30 dev eth1"),
            (SHARD, "ip route replace default via 192.0.2.9")]:
        cluster.run_in(node, *command.split())
    cluster.run("cluster", "start", SHARD, *options)
    cluster.wait_for_failback(SHARD)


def open_flows(cluster, traffic):
    flows = traffic.open_flows(96, MESSAGE_INTERVAL_S)
    assert select_flows(cluster.get_status(), flows, native_shard=SHARD)


def test_shard_whose_redirects_fail_hands_over_until_they_work(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, settings={"failover.hold_down": "500ms"})
    add_uplink(cluster, "--set=uplink.interface=eth1")
    traffic = start_traffic(cluster)
    open_flows(cluster, traffic)
    traffic.audit_flows(allow_loss=False)
    assert cluster.get_node_status(SHARD)["drops"]["xdp_redirect_failed"] == 0

    # Without GRO on its peer, a veth device refuses XDP's frames but sends the kernel's.
    cluster.run_in("border-0", "ethtool", "-K", "shard", "gro", "off")
    problem = wait_until(lambda: cluster.get_node_status(SHARD)["uplink_problem"],
                         "the shard reports a problem", 10)
    assert "eth1 refuses the frames that XDP redirects" in problem
    cluster.wait_until_healthy(without=[SHARD])
    traffic.audit_flows()
    report = cluster.get_node_status(SHARD)
    assert report["drops"]["xdp_redirect_failed"] > 0
    assert report["counters"]["outbound_sent_by_worker"] > 0

    cluster.run_in("border-0", "ethtool", "-K", "shard", "gro", "on")
    cluster.wait_for_failback(SHARD)
    traffic.audit_flows()
    wait_until(lambda: cluster.get_node_status(SHARD)["xdp"], "the shard redirects again")


def test_packets_that_a_worker_sends_are_reported(start_cluster, start_traffic):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, settings={"failover.hold_down": "500ms"})
    add_uplink(cluster)
    open_flows(cluster, start_traffic(cluster))
    wait_until(lambda: cluster.get_node_status(SHARD)["counters"]["outbound_sent_by_worker"] > 100,
               "the shard counts its workers' packets", 10)
    assert cluster.get_node_status(SHARD)["counters"]["fast_outbound_translated"] == 0
    assert "the route uses eth1, which is not uplink.interface" in cluster.run("status").stdout
