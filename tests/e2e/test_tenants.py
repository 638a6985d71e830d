"""Tenant limits as kernel sockets see them, and the commands that explain a refusal."""

import socket
import time

from harness.cluster import ISOLATED_OWNER_SETTINGS, SERVER_ADDRESS
from harness.tenants import TENANT_2_VMS, open_admitted_flows, show_tenant
from harness.traffic import find_slice
from harness.waiting import wait_until

SO_RCVBUFFORCE = 33


def format_endpoint(endpoint):
    return f"{endpoint[0]}:{endpoint[1]}"


def test_burst_within_the_rate_is_admitted_whatever_its_packet_count(cluster):
    cluster.run("tenant", "set", 1, "--new-flow-rate", 100)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
    server.bind(("", 4000))
    for burst in range(4):
        time.sleep(1.2)  # The bucket refills in 1 s.
        client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
        pending = {bytes([index, number, burst]) for index in range(95) for number in range(10)}
        for payload in sorted(pending):
            client.sendto(payload, (f"203.0.113.{10 + payload[0]}", 4000))
        while pending:  # A refusal causes a timeout. A router's replay may cause duplicates.
            pending.discard(server.recv(10))


def test_cap_is_exact_through_a_crash_and_a_drain(cluster, traffic):
    cluster.run("tenant", "set", 1, "--session-cap", 100)
    assert len(open_admitted_flows(traffic, 40)) == 40
    cluster.crash_node("shard-0")
    assert len(open_admitted_flows(traffic, 40)) == 40
    cluster.wait_until_healthy(without=["shard-0"])
    cluster.run("shard", "drain", "shard-1")
    # A tenant's refusal counters restart when a slice moves.
    wait_until(lambda: all(entry["owner"] != "shard-1"
                           for entry in cluster.get_status()["slices"][:4]),
               "shard-1 has handed over the slices of shard-0")
    assert len(open_admitted_flows(traffic, 40)) == 20

    traffic.open_flows(120, vms=TENANT_2_VMS)
    traffic.audit_flows()
    tenant = show_tenant(cluster)
    assert (tenant["session_count"], tenant["session_cap"]) == (100, 100)
    assert tenant["refused"]["session_cap"] >= 20
    assert not any(show_tenant(cluster, 2)["refused"].values())


def test_lowered_cap_evicts_nothing_and_can_be_removed(start_cluster, start_traffic):
    cluster = start_cluster(settings={"timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)
    flows = open_admitted_flows(traffic, 20)
    cluster.run("tenant", "set", 1, "--session-cap", 10)
    assert not open_admitted_flows(traffic, 5)
    traffic.audit_flows()

    traffic.close_flows(flows[:13])
    wait_until(lambda: show_tenant(cluster)["session_count"] == 7, "13 sessions have expired")
    assert len(open_admitted_flows(traffic, 5)) == 3
    cluster.run("tenant", "set", 1, "--session-cap", "unlimited")
    assert len(open_admitted_flows(traffic, 5)) == 5


def test_rate_limit_is_shared_by_all_slices(cluster, traffic):
    rate = 50
    cluster.run("tenant", "set", 1, "--new-flow-rate", rate)
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    start_time = time.monotonic()
    for index in range(600):
        client.sendto(b"", (f"203.0.113.{1 + index % 250}", 1000 + index))
        time.sleep(0.0025)
    traffic.open_flows(200, vms=TENANT_2_VMS)

    tenant = show_tenant(cluster)
    # One second of burst, and as much again for the admissions that slices have yet to report.
    assert rate <= tenant["session_count"] <= rate * (time.monotonic() - start_time + 2)
    assert tenant["refused"]["rate_limit"] == 600 - tenant["session_count"]


def test_idle_timeout_is_per_tenant_and_keeps_other_settings(cluster, traffic):
    cluster.run("tenant", "set", 1, "--session-cap", 1000)
    traffic.open_flows(20, protocols=["udp"])
    cluster.run("tenant", "set", 1, "--udp-timeout", "1s")
    wait_until(lambda: show_tenant(cluster)["session_count"] == 0, "tenant 1's sessions expired")
    tenants = cluster.run_json("tenant", "list")["tenants"]
    assert [(row["id"], row["session_count"], row["session_cap"]) for row in tenants] == [
        (1, 0, 1000), (2, 10, None)]


def test_show_and_trace_name_the_cause_of_a_refusal(cluster, traffic):
    cluster.run("tenant", "set", 1, "--session-cap", 128)
    flows = open_admitted_flows(traffic, 140, server_address="203.0.113.9")
    assert len(flows) == 128
    server = format_endpoint(flows[0].server_endpoint)

    tenant = show_tenant(cluster)
    assert tenant["top_destinations"] == [{"destination": server, "session_count": 128}]
    refusal = tenant["top_refusals"][0]
    assert (refusal["destination"], refusal["reason"]) == (server, "session_cap")
    assert refusal["vm"] in [row["vm"] for row in tenant["top_vms"]]
    assert server in cluster.run("tenant", "show", 1).stdout

    def trace_flow(tenant):
        trace = cluster.run_json("trace", "--tenant", tenant, "tcp", f"{refusal['vm']}:9", server)
        return trace["result"], trace["reason"]

    assert trace_flow(1) == ("refused", "session_cap")
    assert trace_flow(2) == ("admitted", None)


def test_list_and_trace_show_the_endpoints_that_servers_see(start_cluster, start_traffic):
    cluster = start_cluster(settings=ISOLATED_OWNER_SETTINGS)
    traffic = start_traffic(cluster)
    flows = traffic.open_flows(40)

    def list_sessions(*options):
        return cluster.run_json("session", "list", *options)["sessions"]

    assert sorted(session["public"] for session in list_sessions()) == sorted(
        format_endpoint(flow.public_endpoint) for flow in flows)
    assert len(list_sessions("--tenant", 2)) == 20
    [session] = list_sessions("--public", format_endpoint(flows[0].public_endpoint))
    assert len(list_sessions("--tenant", session["tenant"], "--vm", session["inside"].split(":")[0],
                             "--remote", flows[0].server_endpoint[0])) == 1

    trace = cluster.run_json("trace", "--tenant", session["tenant"], session["protocol"],
                             session["inside"], session["remote"])
    assert trace["session"]["public"] == session["public"]
    assert trace["owner"] == find_slice(cluster.get_status(), flows[0])["owner"]

    other_shards = [f"shard-{index}" for index in range(4) if f"shard-{index}" != trace["owner"]]
    cluster.partition_nodes([trace["owner"]], other_shards)
    command = ["trace", "--tenant", session["tenant"], "icmp", session["inside"], session["remote"]]
    wait_until(lambda: "refused (buddy_unreachable)" in cluster.run(*command).stdout,
               "trace names the missing buddy")


def test_trace_names_a_destination_that_the_shards_block(cluster):
    underlay_address = cluster.describe_node("etcd-0")["address"]
    trace = cluster.run_json("trace", "--tenant", 1, "icmp", "10.0.0.2", underlay_address)
    assert (trace["result"], trace["reason"]) == ("dropped", "blocked_destination")
    assert trace["explanation"] == "shard-0 blocks 100.64.0.0/10"


def test_trace_names_a_vm_that_is_not_attached_or_whose_host_is_down(cluster):
    vm = cluster.description["vms"][0]

    def trace_flow(tenant=vm["tenant"], address=vm["address"]):
        trace = cluster.run_json("trace", "--tenant", tenant, "icmp", address, SERVER_ADDRESS)
        return trace["result"], trace["reason"]

    assert trace_flow(tenant=9) == trace_flow(address="10.9.9.9") == ("dropped", "not_attached")
    assert trace_flow() == ("admitted", None)
    cluster.partition_nodes(["host-0"], ["router-0", "router-1"])
    wait_until(lambda: trace_flow() == ("dropped", "vm_unreachable"), "trace names the host")
    cluster.heal_partitions()
    wait_until(lambda: trace_flow() == ("admitted", None), "the host reaches a router")
    cluster.crash_node("host-0")
    assert trace_flow() == ("unknown", None)  # Only the agent might be down.
    cluster.crash_node("router-0")
    trace = cluster.run_json("trace", "--tenant", vm["tenant"], "icmp", vm["address"],
                             SERVER_ADDRESS)
    assert trace["result"] == "unknown" and "on host-0, whose agent" in trace["explanation"]
    assert trace_flow(tenant=9) == ("unknown", None)
    cluster.start_node("host-0")
    wait_until(lambda: trace_flow() == ("admitted", None), "one router suffices")


def test_invalid_settings_are_rejected_with_their_cause(cluster):
    for arguments, cause in [([1], "at least one setting"),
                             (["first", "--session-cap", 1], "first"),
                             ([1, "--session-cap", "1e3"], "1e3"),
                             ([1, "--udp-timeout", "0s"], "0s")]:
        result = cluster.run("tenant", "set", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr
