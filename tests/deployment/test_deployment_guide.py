"""The package works on fresh machines that follow docs/deployment.md."""

import fnmatch
import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from containers import ContainerNetwork
from harness.cluster import REPOSITORY, SERVER_ADDRESS
from harness.downloads import compute_checksum
from harness.waiting import wait_until

GUIDE = (REPOSITORY / "docs/deployment.md").read_text()
BLOCKS = re.findall(r"^```sh\n# On: (.*?)\n(.*?)^```", GUIDE, re.MULTILINE | re.DOTALL)
ADDRESSES = {
    "operator": {"eth0": "10.1.0.5"},
    **{f"etcd-{n}": {"eth0": f"10.1.0.1{n}"} for n in range(3)},
    **{f"shard-{n}": {"eth0": f"10.1.0.2{n}", "eth1": f"192.0.2.2{n}"} for n in range(3)},
    **{f"router-{n}": {"eth0": f"10.1.0.3{n}", "eth1": f"192.0.2.3{n}"} for n in range(2)},
    "host-0": {"eth0": "10.1.0.40"},
    "upstream": {"eth1": "192.0.2.1"},
}
CURL_TIMEOUT_EXIT_CODE = 28
NODES = [name for name in ADDRESSES if name.startswith(("shard", "router", "host"))]


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


def follow_guide(machines):
    assert len(BLOCKS) == GUIDE.count("```") / 2
    for patterns, script in BLOCKS:
        targets = [machines[name] for pattern in patterns.split()
                   for name in fnmatch.filter(machines, pattern)]
        assert targets, patterns
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda machine: machine.run_script(script, timeout_s=300), targets))
        if "key generate" in script:  # The one step that the guide gives in prose.
            for directory in (machines["operator"].root / "etc/shardnat/keys").iterdir():
                shutil.copytree(directory, machines[directory.name].root / "root/keys")


def start_web_server(upstream, directory, cleanup):
    upstream.run_script(f"ip address add {SERVER_ADDRESS}/32 dev lo")
    server = cleanup.enter_context(subprocess.Popen(
        ["ip", "netns", "exec", upstream.namespace, sys.executable, "-m", "http.server", "80"],
        cwd=directory))
    cleanup.callback(server.kill)


def is_settled(operator):
    status = json.loads(operator.run_script("shardnat status --json").stdout)
    return (status["healthy"]
            and all(row["owner"] == row["native_shard"] for row in status["slices"])
            and all(node.get("ready") for node in status["routers"] + status["hosts"]))


def grant_privileges(machine, unit, setting):
    """Restarts `unit` with the lines that the guide's table gives for `setting`."""
    row = GUIDE.partition(f"| `{setting}` |")[2].splitlines()[0]
    directory = machine.root / f"etc/systemd/system/{unit}.service.d"
    directory.mkdir()
    (directory / "override.conf").write_text("\n".join(["[Service]", *re.findall("`(.*?)`", row)]))
    machine.run_script(f"systemctl daemon-reload; systemctl restart {unit}")


def check_optional_privileges(machines):
    grant_privileges(machines["host-0"], "shardnat-host", "network_namespace")
    wait_until(lambda: is_settled(machines["operator"]), "the nodes run with the new settings")
    machines["host-0"].run_script("ip netns add vm2")
    machines["operator"].run_script("shardnat vm attach 2 --tenant 2 --address 10.0.0.2 --host "
                                    "host-0 --device eth0 --network-namespace /run/netns/vm2")
    machines["host-0"].run_script(f"ip netns exec vm2 curl --fail http://{SERVER_ADDRESS} "
                                  "--max-time 30")


def check_api_attaches_to_registered_host(machines):
    operator, host = machines["operator"], machines["host-0"]
    operator.run_script("""cd /etc/shardnat
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=api \\
          -CA admin-ca.crt -CAkey admin-ca.key -addext basicConstraints=CA:FALSE \\
          -addext subjectAltName=IP:10.1.0.5 -keyout api.key -out api.crt
        shardnat api token create scheduler scheduler.token --scope vms:write
        shardnat api token create host-0 api.token --host host-0 --address 10.1.0.40
        sed --in-place '/^id = "host-0"/,$d' operator.toml
        sed --in-place '$d' operator.toml
        cp /usr/share/shardnat/examples/api.toml .
        chown --recursive shardnat .
        systemctl enable --now shardnat-api""")
    for name in ("api.token", "admin-ca.crt"):
        shutil.copy(operator.root / "etc/shardnat" / name, host.root / "etc/shardnat")
    host.run_script("""cd /etc/shardnat
        chown --reference host.key api.token admin-ca.crt
        sed --in-place '/^# \\[api]/,/^$/s/^# //' host.toml
        systemctl restart shardnat-host""")
    operator.run_script("""cd /etc/shardnat
        curl --fail --cacert admin-ca.crt --oauth2-bearer "$(cat scheduler.token)" \\
          --retry 20 --retry-delay 1 --retry-all-errors -X PUT https://10.1.0.5:7390/v1/vms/3 \\
          -d '{"tenant": 3, "address": "10.0.0.3", "host": "host-0", "device": "nat-vm3"}'
        grep '"status":201' /var/log/shardnat-api/audit.jsonl""")
    host.run_script("ip link show nat-vm3")


def check_stalled_router_is_restarted(machines):
    get_process_id = "systemctl show --value --property MainPID shardnat-router"
    machines["router-0"].run_script(f"""process_id=$({get_process_id})
        kill -STOP "$process_id"
        timeout 10 tail --pid "$process_id" --follow /dev/null""")
    wait_until(lambda: is_settled(machines["operator"]), "router-0 has restarted", 60)


def check_vm_without_routes_is_confined(machines):
    """For a host that routes its VMs to TUN devices."""
    host, target = machines["host-0"], machines["shard-0"]
    target.run_script("ip route add 10.0.9.2 via 10.1.0.40")
    host.run_script("""nft --file /usr/share/shardnat/examples/host.nft
        sysctl net.ipv4.ip_forward=1
        ip netns add vm9
        ip link add tap-vm9 up type veth peer name eth0 netns vm9
        ip address add 10.0.9.1/30 dev tap-vm9
        ip -n vm9 link set eth0 up
        ip -n vm9 address add 10.0.9.2/30 dev eth0
        ip -n vm9 route add default via 10.0.9.1""")
    for address in ("10.1.0.20", "10.1.0.40"):
        command = f"ip netns exec vm9 curl --insecure --max-time 1 https://{address}:7399"
        assert host.run_script(command, check=False).returncode == CURL_TIMEOUT_EXIT_CODE


def print_diagnostics(machines):
    print(machines["operator"].run_script("shardnat status", check=False).stdout)
    print(machines["upstream"].run_script("ip route").stdout)
    for name in NODES:
        print(machines[name].run_script("journalctl --lines 20 --unit 'shardnat-*' || :").stdout)


def test_installed_package_runs_local_cluster(cleanup):
    machine = ContainerNetwork(cleanup).start_container("laptop", {})
    machine.run_script(f"""
        apt-get install --yes --no-install-recommends /root/shardnat_*.deb \\
          bird2 etcd-server ethtool iputils-ping
        test -s /usr/share/man/man1/shardnat.1
        test -z "$(systemd-analyze verify --man=no shardnat-{{shard,router,host,api}}.service 2>&1)"
        shardnat cluster up
        shardnat cluster exec vm-1-0 -- ping -c1 {SERVER_ADDRESS}
        shardnat cluster down
        apt-get purge --yes shardnat""", timeout_s=300)


def test_guide_gives_cluster_that_carries_download_through_rolling_restart(cleanup, tmp_path):
    network = ContainerNetwork(cleanup)
    machines = {name: network.start_container(name, ADDRESSES[name]) for name in ADDRESSES}
    cleanup.callback(print_diagnostics, machines)
    host, operator = machines["host-0"], machines["operator"]
    (tmp_path / "file").write_bytes(os.urandom(64 << 20))
    checksum = compute_checksum(tmp_path / "file")
    start_web_server(machines["upstream"], tmp_path, cleanup)

    follow_guide(machines)
    assert compute_checksum(host.root / "root/download") == checksum
    operator.run_script("apt-get install --yes --no-install-recommends curl")
    for address in ("10.1.0.20", "10.1.0.30", "10.1.0.40"):
        command = f"curl --insecure https://{address}:7399"
        host.run_script(f"{command} --max-time 5")
        assert host.run_script(f"ip netns exec vm1 {command} --max-time 1",
                               check=False).returncode != 0
        operator.run_script(f"""cd /etc/shardnat
            curl --fail --cacert admin-ca.crt --oauth2-bearer "$(cat monitoring.token)" \\
              https://{address}:7399/metrics""")

    # The download is read in parts, so the connection stays open throughout.
    download = cleanup.enter_context(subprocess.Popen(
        host.get_shell_command(f"ip netns exec vm1 curl -sS http://{SERVER_ADDRESS}/file"),
        stdout=subprocess.PIPE))
    cleanup.callback(download.kill)
    with open(tmp_path / "copy", "wb") as copy:
        for name in NODES:
            copy.write(download.stdout.read(4 << 20))
            unit = "shardnat-" + name.split("-")[0]
            machines[name].run_script(f"systemctl reload {unit}; systemctl restart {unit}")
            wait_until(lambda: is_settled(operator), f"the cluster has settled after {name}", 60)
        check_stalled_router_is_restarted(machines)
        copy.write(download.stdout.read())
    assert compute_checksum(tmp_path / "copy") == checksum

    check_vm_without_routes_is_confined(machines)
    check_optional_privileges(machines)
    check_api_attaches_to_registered_host(machines)
