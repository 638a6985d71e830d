"""The cap of a tenant whose idle flows a lost shard may still serve."""

import contextlib
import socket

from harness.known_issues import check_promise, known_issue
from harness.tenants import show_tenant
from harness.waiting import wait_until

SESSION_CAP = 20
# The UDP timeout of the test, the 10 s by which a takeover extends it, and a margin.
EXPIRY_TIMEOUT_S = 30


@known_issue("a flow whose agent is silent leaves the cap, and renews its session without quota")
def test_idle_flows_of_a_stopped_agent_keep_their_tenant_within_its_cap(start_cluster):
    cluster = start_cluster(shards=3, routers=1, hosts=1, tenants=1,
                            settings={"timeouts.outage_extension": "0s"})
    cluster.run("tenant", "set", 1, f"--session-cap={SESSION_CAP}")
    old_client, new_client = (cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(2))
    servers = [cluster.create_socket("internet", socket.SOCK_DGRAM) for _ in range(SESSION_CAP)]
    for index, server in enumerate(servers):
        server.bind((f"203.0.113.{10 + index}", 0))

    def count_sessions():
        return show_tenant(cluster)["session_count"]

    def send_and_count_sessions(client):
        for server in servers:
            client.sendto(b"x", server.getsockname())
        return count_sessions()

    wait_until(lambda: send_and_count_sessions(old_client) == SESSION_CAP, "all flows are open")
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    cluster.stop_node("host-0")  # Without its agent, the host keeps the entries of idle flows.
    cluster.run("tenant", "set", 1, "--udp-timeout=2s")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_sessions() == 0, "the flows have left the cap", EXPIRY_TIMEOUT_S)
    cluster.run("tenant", "set", 1, "--udp-timeout=default")

    wait_until(lambda: send_and_count_sessions(new_client) >= SESSION_CAP, "the cap is reached")
    for _ in range(5):
        check_promise(send_and_count_sessions(old_client) <= SESSION_CAP, "the cap is exceeded")
