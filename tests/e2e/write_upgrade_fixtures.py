#!/usr/bin/env python3
"""Runs a local cluster of a release, and saves what it stores for test_upgrade.py. Needs root."""

import argparse
import gzip
import json
import shutil
import tempfile
import time
from pathlib import Path

from harness import upgrade
from harness.cluster import Cluster, Json, run_command
from harness.etcd import EtcdClient
from harness.tenants import TENANT_2_VMS
from harness.traffic import Traffic, select_flows
from harness.waiting import wait_until


def create_history(cluster: Cluster, traffic: Traffic) -> list[Json]:
    """Causes records of every kind, and returns the bindings that the flow logs must contain."""
    for tenant, settings in upgrade.TENANT_SETTINGS.items():
        cluster.run("tenant", "set", tenant,
                    *(f"--{name.replace('_', '-')}={value}" for name, value in settings.items()))
    removed_shard = cluster.add_shard()
    cluster.run("shard", "drain", removed_shard, "--wait")
    cluster.run("shard", "remove", removed_shard)
    cluster.stop_node(removed_shard)
    cluster.run("vm", "move", cluster.description["vms"][0]["id"], "--host=host-1")

    flows = traffic.open_flows(24, vms=TENANT_2_VMS)
    bindings = [{"public": "{}:{}".format(*flow.public_endpoint), "time": time.time(), "tenant": 2,
                 "inside_port": flow.inside_port} for flow in flows if flow.public_endpoint]
    assert select_flows(cluster.get_status(), flows, native_shard="shard-3"), "run it again"
    traffic.close_flows(flows[:4])
    etcd = EtcdClient(cluster)
    old_records = etcd.read_records()
    cluster.run("shard", "drain", "shard-3")  # Its sessions keep the drain from finishing.
    wait_until(lambda: any("/releases/" in key and old_records.get(key) != value
                           for key, value in etcd.read_records().items()), "a bucket is released")
    time.sleep(2)  # The flow logs then cover the time of `bindings`.
    return bindings


def save_stored_state(cluster: Cluster, output_directory: Path) -> None:
    records = {key: value.hex() for key, value in EtcdClient(cluster).read_records().items()}
    (output_directory / "etcd.json.gz").write_bytes(
        gzip.compress(json.dumps(records).encode(), mtime=0))
    nodes_directory = cluster.state_directory / "nodes"
    copy_directory = cluster.state_directory / "copy"
    for pattern in ("cluster.key", "*/node.key", "*/*-vms.toml", "*/*-clock",
                    "shard-[0-3]/flow-log/*"):
        for path in nodes_directory.glob(pattern):
            target = copy_directory / path.relative_to(nodes_directory)
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(path.read_bytes().replace(
                cluster.description["namespace_prefix"].encode(),
                upgrade.NAMESPACE_PLACEHOLDER.encode()))
    shutil.make_archive(str(output_directory / "nodes"), "gztar", copy_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the release's shardnat")
    parser.add_argument("examples", type=Path, help="the release's deploy/examples directory")
    arguments = parser.parse_args()
    version = run_command(arguments.binary, "--version").stdout.split()[-1]
    output_directory = upgrade.FIXTURE_DIRECTORY / version
    shutil.rmtree(output_directory, ignore_errors=True)
    (output_directory / "examples").mkdir(parents=True)
    for path in arguments.examples.glob("*.toml"):
        shutil.copyfile(path, output_directory / "examples" / path.name)

    with tempfile.TemporaryDirectory() as state_directory:
        cluster = Cluster(Path(state_directory), arguments.binary)
        cluster.start(settings={"process.shutdown_timeout": "3s"})
        traffic = Traffic(cluster)
        try:
            expected = {"bindings": create_history(cluster, traffic),
                        "state": upgrade.describe_stored_state(cluster)}
            names = upgrade.list_running_nodes(cluster)
            upgrade.stop_nodes_together(cluster, [name for name in names if "shard" in name])
            upgrade.stop_nodes_together(cluster, upgrade.list_running_nodes(cluster))
            save_stored_state(cluster, output_directory)
        finally:
            traffic.stop()
            cluster.stop()
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    main()
