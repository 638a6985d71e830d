"""With many tenants, a starting shard lists them once, and a command lists none needlessly."""

import signal
import time

from harness import upgrade
from harness.etcd import EtcdClient
from harness.waiting import wait_until

SHARDS = ("shard-0", "shard-1", "shard-2")
# Each of these takes three bytes as a varint.
TENANTS = range(20_000, 40_000)


def encode_tenant_record(tenant):
    """Returns the record of src/store/records.proto for generation 1 and a session cap of 9."""
    varint = bytes([tenant & 0x7f | 0x80, tenant >> 7 & 0x7f | 0x80, tenant >> 14])
    body = b"\x08" + varint + b"\x10\x01\x18\x09"
    return b"\x08\x01\x12" + bytes([len(body)]) + body


def test_shards_that_start_together_list_the_tenants_once(start_cluster):
    cluster = start_cluster(shards=len(SHARDS), hosts=1, tenants=1)
    etcd = EtcdClient(cluster)
    upgrade.stop_nodes_together(cluster, SHARDS, signal.SIGKILL)
    etcd.write_records({f"/shardnat/tenants/{tenant}": encode_tenant_record(tenant)
                        for tenant in TENANTS})

    def measure_sent_bytes(action):
        metric = "etcd_network_client_grpc_sent_bytes_total"
        initial_bytes = etcd.read_metric(metric)
        action()
        return etcd.read_metric(metric) - initial_bytes

    def start_shards():
        for shard in SHARDS:
            cluster.spawn_in(shard, cluster.command[0], "shard", "run", "--config",
                             cluster.describe_node(shard)["config_file"],
                             "--set=fast_path.session_capacity=65536")
        # `status` would add listings of its own.
        wait_until(lambda: all(
            cluster.run_in(shard, "ss", "-Hlnt", "sport = 7399").stdout for shard in SHARDS),
            "each shard serves its admin API", timeout_s=60)
        time.sleep(2)  # A second listing would follow at once.

    listing_bytes = measure_sent_bytes(etcd.read_records)
    assert measure_sent_bytes(start_shards) < 1.5 * len(SHARDS) * listing_bytes
    cluster.wait_until_healthy()
    assert measure_sent_bytes(lambda: cluster.run("shard", "undrain", "shard-0")) < listing_bytes
    caps = {row["id"]: row["session_cap"] for row in cluster.run_json("tenant", "list")["tenants"]}
    assert all(caps[tenant] == 9 for tenant in TENANTS)
