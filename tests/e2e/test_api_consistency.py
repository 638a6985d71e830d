"""What the API answers while its watch of etcd is behind."""

import shutil
import signal
import time

from harness import upgrade
from harness.api import Api
from harness.waiting import wait_until

SHARDS = ("shard-0", "shard-1", "shard-2")


def test_revoked_token_is_refused_while_only_the_watch_is_cut(start_cluster):
    cluster = start_cluster(shards=3, hosts=1)
    api = Api(cluster)
    token = api.create_token("writer", "--scope", "tenants:write")
    # A probe's reply is short. A watch event with a token and every listing are not.
    cluster.run_in("api-0", "nft", "add table ip cut; "
                   "add chain ip cut input { type filter hook input priority 0; }; "
                   "add rule ip cut input tcp sport 2379 meta length gt 900 drop")
    cluster.run("address", "add", "198.18.128.0/28", "--shared")  # The watch stalls on the map.
    cluster.run("api", "token", "revoke", "writer")
    time.sleep(10.5)
    for _ in range(30):
        assert api.send_request("PUT", "/v1/tenants/7", {"session_cap": 2}, token)[0] in (401, 503)
        time.sleep(0.1)
    cluster.run_in("api-0", "nft", "delete table ip cut")
    statuses = set()
    wait_until(lambda: statuses.add(api.send_request("GET", "/v1/none", token=token)[0])
               or 401 in statuses, "the API has the revocation", 30)
    assert statuses <= {401, 503}


def test_instance_reads_its_own_write_after_the_loss_of_any_member(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, etcd_members=3)
    api = Api(cluster)
    for vm in range(1, 7):
        cluster.partition_nodes(["api-0"], [f"etcd-{vm % 3}"])
        body = {"tenant": 5, "address": f"10.5.0.{vm}", "host": "host-0", "device": f"vm{vm}"}
        assert api.send_request("PUT", f"/v1/vms/{vm}", body)[0] == 201
        assert api.send_request("GET", f"/v1/vms/{vm}")[0] == 200
        cluster.heal_partitions()


def test_instance_that_outlives_a_restore_keeps_revocations_and_rules(start_cluster, tmp_path):
    cluster = start_cluster(shards=3, hosts=1)
    api = Api(cluster)
    token = api.create_token("reader", "--scope", "tenants:read")
    data_directory = cluster.state_directory / "nodes/etcd-0/data"
    cluster.pause_node("etcd-0")
    shutil.copytree(data_directory, tmp_path / "backup")
    cluster.resume_node("etcd-0")
    cluster.run("api", "token", "revoke", "reader")
    cluster.run("policy", "add", "--default", "deny", "tcp", "--port", 25)
    assert api.send_request("PUT", "/v1/tenants/1", {"session_cap": 600})[0] == 200
    assert api.send_request("GET", "/v1/tenants/1")[1]["session_cap"] == 600

    cluster.crash_node("etcd-0")
    upgrade.stop_nodes_together(cluster, SHARDS, signal.SIGKILL)
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "backup", data_directory)
    cluster.start_node("etcd-0")
    wait_until(lambda: api.send_request("GET", "/readyz")[0] == 503, "the API notices the restore")
    for shard in SHARDS:
        cluster.start_node(shard)
    wait_until(lambda: api.send_request("GET", "/readyz")[0] == 200, "the API is ready again")
    assert api.send_request("GET", "/v1/tenants/1")[1]["session_cap"] is None
    assert api.send_request("GET", "/v1/tenants/1", token=token)[0] == 401
    assert [rule["port"] for rule in cluster.run_json("policy", "list")["rules"]] == [25]
    assert api.send_request("PUT", "/v1/tenants/2", {"session_cap": 700})[0] == 200
