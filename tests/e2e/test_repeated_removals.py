"""A removal that is repeated after a lost response must not undo another client's change."""

from harness.api import Api

ADDRESS = "198.18.128.0"


def test_repeated_release_leaves_the_address_with_its_next_tenant(start_cluster):
    cluster = start_cluster(shards=3, hosts=1)
    cluster.run("address", "add", f"{ADDRESS}/32", "--dedicated", "--wait")
    cluster.run("address", "allocate", "--tenant", 1, "--wait")
    cluster.run("address", "release", ADDRESS, "--wait")
    cluster.run("address", "allocate", "--tenant", 2, "--wait")

    result = cluster.run("address", "release", ADDRESS, check=False)
    assert result.returncode == 1 and "pass --tenant 2" in result.stderr
    release = cluster.run_json("address", "release", ADDRESS, "--tenant", 1, "--wait")
    assert (release["tenant"], release["state"]) == (2, "active")
    release = cluster.run_json("address", "release", ADDRESS, "--tenant", 2, "--wait")
    assert release["state"] == "free"


def test_repeated_removal_of_an_allow_rule_keeps_a_later_deny_rule(start_cluster):
    api = Api(start_cluster(shards=3, hosts=1))
    match = {"tenant": 1, "protocol": "udp", "port": 9000}
    _, allow_rule = api.send_request("POST", "/v1/policies", {**match, "action": "allow"})
    path = f"/v1/policies/{allow_rule['id']}"
    assert api.send_request("DELETE", path)[0] == 200
    api.send_request("POST", "/v1/policies", {**match, "action": "deny"})
    assert api.send_request("DELETE", path)[0] == 200
    assert [rule["action"] for rule in api.list_items("policies", key="rules")] == ["deny"]
