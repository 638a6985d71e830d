"""What the command line gives to a host, and what it believes from one."""

from harness.admin import send_admin_request


def edit_operator_entry(cluster, node, admin_address, extra_keys=""):
    """Rewrites the entry of `node`, starting from the file that `cluster up` wrote."""
    path, original_path = (cluster.state_directory / name
                           for name in ("operator.toml", "operator.toml.original"))
    if not original_path.exists():
        original_path.write_text(path.read_text())
    path.write_text(original_path.read_text().replace(
        f'"{cluster.describe_node(node)["admin_socket"]}"', f'"{admin_address}"\n{extra_keys}'))


def test_token_of_one_host_opens_no_other_host(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, hosts=2)
    token_path = tmp_path / "host-0.token"
    cluster.run("key", "generate-token", token_path)
    cluster.stop_node("host-0")
    cluster.run("cluster", "start", "host-0", f"--set=admin.token_file={token_path}")
    address = cluster.describe_node("host-0")["admin_url"].removeprefix("http://")
    edit_operator_entry(cluster, "host-0", address, f'token_file = "{token_path}"')
    assert cluster.run_json("reload", "host-0")["nodes"][0]["result"] == "reloaded"
    token = token_path.read_text().strip()
    assert send_admin_request(cluster, "host-0", "/v1/vms", token)[0] == 200
    assert send_admin_request(cluster, "host-1", "/v1/vms", token)[0] == 401


def test_attachment_names_only_an_address_from_the_operators_file(start_cluster):
    cluster = start_cluster(shards=2, hosts=2)
    host = cluster.describe_node("host-1")
    second_address = "192.0.2.77"
    cluster.run_in("host-1", "ip", "address", "add", second_address, "dev", "lo")
    cluster.stop_node("host-1")
    cluster.run("cluster", "start", "host-1", f"--set=listen={second_address}:7398")
    address = host["admin_url"].removeprefix("http://")
    command = ["vm", "move", 1000, "--host", "host-1"]

    edit_operator_entry(cluster, "host-1", address)
    result = cluster.run(*command, check=False)
    assert result.returncode != 0
    assert second_address in result.stderr and "tunnel_address" in result.stderr

    cluster.stop_node("host-1")
    cluster.start_node("host-1")
    edit_operator_entry(cluster, "host-1", host["admin_socket"],
                        f'tunnel_address = "{second_address}"')
    assert "tunnel_address" in cluster.run(*command, check=False).stderr
    edit_operator_entry(cluster, "host-1", host["admin_socket"],
                        f'tunnel_address = "{host["address"]}"')
    cluster.run(*command)
