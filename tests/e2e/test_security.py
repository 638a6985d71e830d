"""Authentication of the admin API and the fabric, and the handling of keys."""

import re
import socket
import stat
from pathlib import Path

from harness.admin import read_admin_token, send_admin_request
from harness.cluster import BINARY, SERVER_ADDRESS, run_command
from harness.tokens import use_tcp_addresses
from harness.waiting import wait_until

SECRET_PATTERN = re.compile("[0-9a-f]{64}")
ETH_P_ALL = 3
TUNNEL_FIELD_OFFSETS = {"vm": 24, "tenant": 32, "move_counter": 36, "host_address": 40,
                        "inside_port": 93}
LINK_DATA_PREFIX = bytes([5, 2])  # kProtocolVersion and DatagramType::kData.
LINK_COUNTER_BYTES = slice(40, 48)


def list_secret_files(cluster):
    return [path for path in cluster.state_directory.rglob("*")
            if path.suffix in (".key", ".token")]


def read_secrets(cluster):
    return {secret for path in list_secret_files(cluster)
            for secret in SECRET_PATTERN.findall(path.read_text())}


def read_monitoring_token(cluster):
    return Path(cluster.description["monitoring_token_file"]).read_text().strip()


def create_certificate(path, address):
    """Writes a self-signed certificate to PATH.crt and its key to PATH.key."""
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=test",
                "-addext", f"subjectAltName=IP:{address}", "-keyout", f"{path}.key",
                "-out", f"{path}.crt")
    return f"{path}.crt", f"{path}.key"


def test_admin_api_needs_the_token_on_the_network(cluster):
    token = read_admin_token(cluster)
    for node in ("shard-0", "router-0", "host-0"):
        for path, body in [("/v1/status", None), ("/healthz", None), ("/readyz", None),
                           ("/v1/reload", "{}")]:
            statuses = [send_admin_request(cluster, node, path, candidate, body)[0]
                        for candidate in (None, token[::-1], token)]
            assert statuses == [401, 401, 200], (node, path)


def test_monitoring_token_permits_only_metrics_and_health(cluster):
    token = read_monitoring_token(cluster)
    for node in ("shard-0", "router-0", "host-0"):
        for path, body, expected_status in [
                ("/metrics", None, 200), ("/healthz", None, 200), ("/readyz", None, 200),
                ("/v1/status", None, 403), ("/v1/vms", None, 403), ("/v1/reload", "{}", 403)]:
            assert send_admin_request(cluster, node, path, token, body)[0] == expected_status


def test_commands_reach_a_tls_listener_only_with_its_ca(cluster, tmp_path):
    node = cluster.describe_node("router-0")
    certificate, key = create_certificate(tmp_path / "node", node["address"])
    other_certificate, other_key = create_certificate(tmp_path / "other", node["address"])
    check = ["router", "check", "--config", node["config_file"]]
    settings = [f"--set=admin.certificate_file={certificate}", f"--set=admin.key_file={key}"]
    assert "unencrypted" in cluster.run(*check).stderr
    assert cluster.run(*check, *settings).stderr == ""
    assert "needs both" in cluster.run(*check, settings[0], check=False).stderr
    assert "private key" in cluster.run(*check, settings[0], f"--set=admin.key_file={other_key}",
                                        check=False).stderr
    operator_path = cluster.state_directory / "operator.toml"
    original = operator_path.read_text()

    def reload_over_tcp(ca_file, node_keys=""):
        address = node["admin_url"].removeprefix("http://")
        operator_path.write_text(f'admin_ca_file = "{ca_file}"\n' + original.replace(
            f'"{node["admin_socket"]}"', f'"{address}"\n{node_keys}'))
        return cluster.run_json("reload", "router-0", check=False)["nodes"][0]["result"]

    assert "admin.certificate_file" in reload_over_tcp(certificate)
    assert reload_over_tcp(certificate, "tls = false") == "reloaded"
    cluster.stop_node("router-0")
    cluster.run("cluster", "start", "router-0", *settings)
    assert "admin_ca_file" in reload_over_tcp(certificate, "tls = false")
    assert "not issued by" in reload_over_tcp(other_certificate)
    assert reload_over_tcp(certificate) == "reloaded"


def test_slice_is_not_reset_after_failed_tls_handshakes_with_its_replicas(start_cluster, tmp_path):
    cluster = start_cluster(shards=3, hosts=1)
    row = cluster.get_status()["slices"][0]
    use_tcp_addresses(cluster, [row["owner"], row["buddy"]])
    certificate, _ = create_certificate(tmp_path / "ca", "127.0.0.1")
    path = cluster.state_directory / "operator.toml"
    path.write_text(f'admin_ca_file = "{certificate}"\n' + path.read_text())
    assert "the TLS handshake failed" in cluster.run("status").stdout
    result = cluster.run("slice", "reset", row["prefix"], "--both-replicas-lost", check=False)
    assert result.returncode == 1 and "is running" in result.stderr


def test_key_rotation_loses_no_packet_and_reveals_no_secret(cluster, traffic):
    traffic.open_flows(60, interval_s=0.02)
    old_secrets = read_secrets(cluster)
    output = cluster.run("cluster", "rotate-key").stdout
    api_secret = cluster.run_json("cluster", "api")["token"].partition(".")[2]
    assert read_secrets(cluster) & old_secrets == {read_admin_token(cluster),
                                                   read_monitoring_token(cluster), api_secret}
    traffic.open_flows(20)
    traffic.audit_flows(allow_loss=False)

    for node in ("host-0", "router-0", "router-1"):
        cluster.stop_node(node)
        cluster.start_node(node)
        wait_until(lambda: cluster.get_node_status(node).get("ready"), f"{node} is ready")
    traffic.audit_flows()

    output += cluster.run("status", "--json").stdout + cluster.run("vm", "list", "--json").stdout
    output += "".join(path.read_text() for path in cluster.state_directory.glob("logs/*"))
    assert not [secret for secret in old_secrets | read_secrets(cluster) if secret in output]
    assert {stat.S_IMODE(path.stat().st_mode) for path in list_secret_files(cluster)} == {0o600}


def test_host_with_key_of_another_host_is_dropped_and_counted(cluster):
    other_key = Path(cluster.describe_node("host-1")["config_file"]).with_name("node.key")
    cluster.stop_node("host-0")
    cluster.run("cluster", "start", "host-0", f"--set=key_file={other_key}")

    assert cluster.run_in("vm-1-0", "ping", "-nc1", "-W2", "203.0.113.1", check=False).returncode
    drops = wait_until(lambda: cluster.get_node_status("host-0").get("drops"), "host-0 answers")
    assert drops["not_attached"] > 0
    assert send_admin_request(cluster, "host-0", "/readyz", read_admin_token(cluster))[0] == 503
    cluster.run_in("vm-1-1", "ping", "-nc1", "203.0.113.1")


def test_tunnel_datagram_with_a_changed_field_is_dropped_and_counted(cluster):
    def count_drops():
        shards = cluster.get_status()["shards"]
        return sum(shard["drops"]["unauthentic_datagram"] for shard in shards)

    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 4100))
    with cluster.enter_namespace("host-0"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    with capture:
        capture.bind(("eth0", ETH_P_ALL))
        capture.settimeout(10)
        client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
        client.sendto(b"captured", server.getsockname())
        assert server.recv(100) == b"captured"
        while not (packet := capture.recv(2000)).endswith(b"captured"):
            pass
    router = (socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24], "big"))
    sender = cluster.create_socket("host-0", socket.SOCK_DGRAM)
    assert count_drops() == 0

    for offset in TUNNEL_FIELD_OFFSETS.values():
        datagram = bytearray(packet[28:])
        datagram[offset] ^= 3
        sender.sendto(datagram, router)
    wait_until(lambda: count_drops() >= len(TUNNEL_FIELD_OFFSETS), "each datagram is counted")
    assert sum(shard["session_count"] for shard in cluster.get_status()["shards"]) == 1


def is_control_datagram(packet, source_address):
    """Excludes tunnel datagrams and handshakes (counter 0), which bypass the replay window."""
    datagram = packet[28:]
    return (packet[12:16] == socket.inet_aton(source_address)
            and datagram.startswith(LINK_DATA_PREFIX) and any(datagram[LINK_COUNTER_BYTES]))


def test_duplicate_of_a_control_datagram_is_dropped_and_counted(cluster):
    shard, router = (cluster.describe_node(name)["address"] for name in ("shard-0", "router-0"))
    capture = cluster.create_socket("router-0", socket.SOCK_RAW, socket.IPPROTO_UDP)
    capture.connect((shard, 0))
    sender = cluster.create_socket("shard-0", socket.SOCK_RAW, socket.IPPROTO_RAW)

    def count_drops():
        return cluster.get_node_status("router-0")["drops"]["replayed_datagram"]

    packet = wait_until(lambda: is_control_datagram(data := capture.recv(2000), shard) and data,
                        "the router has received a control datagram", interval_s=0)
    count = count_drops()

    without_udp_checksum = packet[:26] + bytes(2) + packet[28:]
    sender.sendto(without_udp_checksum, (router, 0))
    wait_until(lambda: count_drops() == count + 1, "the router has counted the duplicate", 10)


def test_key_commands_protect_existing_keys(tmp_path):
    key_file = tmp_path / "cluster.key"
    run_command(BINARY, "key", "generate", key_file)
    content = key_file.read_text()
    derive = ["derive", "--cluster-key", key_file]
    for arguments, expected_error in [
            (["generate", key_file], "already exists"),
            (["generate-token", key_file], "already exists"),
            ([*derive, "--node=host-0", key_file], "is the cluster key file"),
            ([*derive, "--node=shard-0", tmp_path / "node.key"], "expected host-N")]:
        assert expected_error in run_command(BINARY, "key", *arguments, check=False).stderr

    key_file.chmod(0o644)
    assert "chmod 600" in run_command(BINARY, "key", "add", key_file, check=False).stderr
    assert key_file.read_text() == content
