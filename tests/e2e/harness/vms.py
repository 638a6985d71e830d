"""The attachments of a local cluster's VMs, and its key files."""

import shutil
import time
from pathlib import Path
from typing import Sequence

from harness.cluster import Cluster, Json
from harness.waiting import wait_until


def list_vms(cluster: Cluster) -> list[Json]:
    vms: list[Json] = cluster.run_json("vm", "list")["vms"]
    return vms


def get_vm_states(cluster: Cluster, vm_id: int) -> dict[str, str]:
    """Returns the state of the VM's attachment on each reachable host that has one."""
    return {vm["host"]: vm["state"] for vm in list_vms(cluster) if vm["id"] == vm_id}


def configure_vms(cluster: Cluster, host: str, vms: Sequence[Json]) -> None:
    """Adds rows of list_vms() to [[vms]] with new attachments, of which etcd has no record."""
    time.sleep(1)  # The move counter of `vm sign` is the time in seconds.
    with (cluster.state_directory / "nodes" / host / "config.toml").open("a") as config:
        for vm in vms:
            token = cluster.run("vm", "sign", vm["id"], "--host", host, "--tenant", vm["tenant"],
                                "--address", vm["address"]).stdout.strip()
            config.write(f'\n[[vms]]\nattachment = "{token}"\ndevice = "{vm["device"]}"\n'
                         f'network_namespace = "{vm["network_namespace"]}"\n')
    cluster.run("reload", host)
    wait_until(lambda: {vm["state"] for vm in list_vms(cluster)} == {"accepted"},
               "all attachments are accepted")


def get_cluster_key_path(cluster: Cluster) -> Path:
    return cluster.state_directory / "nodes/cluster.key"


def distribute_keys(cluster: Cluster, nodes: Sequence[str]) -> None:
    """Step 2 of the key rotation. Afterwards each of `nodes` has a key file of its own."""
    source = get_cluster_key_path(cluster)
    for node in nodes:
        destination = source.parent / node / "node.key"
        if node.startswith("host-"):
            cluster.run("key", "derive", "--cluster-key", source, "--node", node, destination)
        else:
            shutil.copy(source, destination)
            config = destination.with_name("config.toml")
            config.write_text(config.read_text().replace(str(source), str(destination)))
        cluster.run("reload", node)


def list_node_names(cluster: Cluster) -> list[str]:
    status = cluster.get_status()
    return [node["id"] for kind in ("shards", "routers", "hosts") for node in status[kind]]
