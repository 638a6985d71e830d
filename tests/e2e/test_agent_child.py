"""The child that keeps a host agent's descriptors does not delay a machine's shutdown."""

import os
import select
import signal

from harness.cluster import run_command


def test_child_of_a_stopped_agent_exits_on_sigterm(start_cluster, cleanup):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    pid = cluster.describe_node("host-0")["pid"]
    child_pid, = run_command("pgrep", "--parent", pid, "shardnat-store").stdout.split()
    child = os.pidfd_open(int(child_pid))
    cleanup.callback(os.close, child)
    cluster.run("cluster", "stop", "host-0")
    signal.pidfd_send_signal(child, signal.SIGTERM)
    assert select.select([child], [], [], 20)[0]
