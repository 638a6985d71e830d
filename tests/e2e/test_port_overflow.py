"""Flows whose home slice is full or was reset, on real processes with kernel sockets."""

import time

from harness.traffic import find_slice, select_flows
from harness.waiting import wait_until

PORT_COUNT = 64
SMALL_POOL = {"ports.first": 2000, "ports.last": 2000 + PORT_COUNT - 1}
QUARANTINE_S = 4
SHORT_QUARANTINE = {"failover.lease": "2s", "timeouts.port_quarantine": f"{QUARANTINE_S}s",
                    "timeouts.port_quarantine_same_remote": f"{QUARANTINE_S}s"}


def trace_flow(cluster, tenant, inside, remote):
    return cluster.run_json("trace", "--tenant", tenant, "udp", inside, remote)


def find_server(cluster, tenant, home):
    """Returns a server address for which the tenant's first VM has the slice `home`."""
    servers = (f"203.0.113.{number}" for number in range(1, 250))
    return next(server for server in servers
                if trace_flow(cluster, tenant, "10.0.0.2:1", f"{server}:1")["home"] == home)


def restart_host(cluster):
    """The host forgets which slices have its flows, and sends each to its home again."""
    cluster.crash_node("host-0")
    cluster.start_node("host-0")
    cluster.wait_until_healthy()


def test_tenants_that_fill_one_slice_in_turn_get_ports_on_others(start_cluster, start_traffic):
    cluster = start_cluster(shards=4, hosts=1, tenants=6, addresses_per_shard=2,
                            settings=SMALL_POOL)
    traffic = start_traffic(cluster)
    home = cluster.get_status()["slices"][0]
    for tenant, count in enumerate([PORT_COUNT + 10] * 5 + [10], start=1):
        server = find_server(cluster, tenant, home["prefix"])
        flows = traffic.open_flows(count, vms=[f"vm-{tenant}-0"], server_address=server)
    status = cluster.get_status()
    assert status["slices"][0]["ports"]["free"] == 0
    assert status["slices"][0]["referral_count"] == len(traffic.flows) - PORT_COUNT
    assert not any(shard["refused"]["ports_exhausted"] for shard in status["shards"])

    assert trace_flow(cluster, 6, "10.0.0.2:1", f"{server}:1")["result"] == "admitted"
    session = cluster.run_json("session", "list", "--tenant", 6)["sessions"][0]
    trace = cluster.run_json("trace", "--tenant", 6, session["protocol"], session["inside"],
                             session["remote"])
    assert (trace["result"], trace["home"]) == ("mapped", home["prefix"])
    assert trace["slice"] in {find_slice(status, flow)["prefix"] for flow in flows}

    cluster.crash_node(home["owner"])
    cluster.wait_until_healthy(without=[home["owner"]])
    restart_host(cluster)
    traffic.audit_flows()


def test_reset_slice_reuses_no_port_until_the_operator_reopens_it(start_cluster, start_traffic):
    cluster = start_cluster(shards=4, hosts=1, addresses_per_shard=1,
                            settings=SMALL_POOL | SHORT_QUARANTINE)
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    home = status["slices"][0]
    servers = {tenant: find_server(cluster, tenant, home["prefix"]) for tenant in (1, 2)}

    def open_flows(tenant, count):
        return traffic.open_flows(count, protocols=["udp"], vms=[f"vm-{tenant}-0"],
                                  server_address=servers[tenant])

    def get_closed_seconds():
        return cluster.get_status()["slices"][0]["closed_seconds"]

    lost_flows = select_flows(status, open_flows(1, PORT_COUNT + 10), prefix=home["prefix"])
    traffic.close_flows(lost_flows)
    replicas = [home["owner"], home["buddy"]]
    # Neither can replace the other in between.
    others = [row["id"] for row in status["shards"] if row["id"] not in replicas]
    cluster.partition_nodes(replicas, ["etcd-0", *others])
    for shard in replicas:
        cluster.crash_node(shard)
    cluster.heal_partitions()
    for shard in replicas:
        cluster.start_node(shard)
    cluster.wait_until_healthy()
    time.sleep(QUARANTINE_S + 1)

    assert not select_flows(status, open_flows(2, 40), prefix=home["prefix"])
    assert get_closed_seconds() > 7000
    assert "slice reopen" in cluster.run("status").stdout
    restart_host(cluster)
    traffic.audit_flows()

    result = cluster.run("slice", "reopen", home["prefix"], check=False)
    assert result.returncode == 1 and "--lost-flows-ended" in result.stderr
    cluster.run("slice", "reopen", home["prefix"], "--lost-flows-ended")
    wait_until(lambda: get_closed_seconds() == 0, "the slice is open")
    flows = open_flows(2, 10)
    assert select_flows(status, flows, prefix=home["prefix"]) == flows


def test_drain_waits_for_referred_flows_and_says_so(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1, addresses_per_shard=1,
                            settings=SMALL_POOL | {"timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    home = status["slices"][0]
    flows = traffic.open_flows(PORT_COUNT, protocols=["tcp"], vms=["vm-1-0"],
                               server_address=find_server(cluster, 1, home["prefix"]))
    traffic.close_flows(select_flows(status, flows, prefix=home["prefix"]))
    wait_until(lambda: cluster.get_status()["slices"][0]["session_count"] == 0,
               "the home's own sessions have ended")

    result = cluster.run("shard", "drain", home["owner"], "--wait", "--timeout=2s", check=False)
    assert result.returncode == 1
    assert f"{len(traffic.flows)} flows that it referred" in result.stderr
    restart_host(cluster)
    traffic.audit_flows()
    traffic.close_flows(traffic.flows)
    cluster.run("shard", "drain", home["owner"], "--wait", "--timeout=30s")
