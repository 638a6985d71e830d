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

ADDRESSES = {
    "operator": {"eth0": "10.1.0.5"},
    **{f"etcd-{n}": {"eth0": f"10.1.0.1{n}"} for n in range(3)},
    **{f"shard-{n}": {"eth0": f"10.1.0.2{n}"} for n in range(3)},
    **{f"router-{n}": {"eth0": f"10.1.0.3{n}", "eth1": f"192.0.2.3{n}"} for n in range(2)},
    "host-0": {"eth0": "10.1.0.40"},
    "upstream": {"eth1": "192.0.2.1"},
}
NODES = [name for name in ADDRESSES if name.startswith(("shard", "router", "host"))]


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


def follow_guide(machines):
    guide = (REPOSITORY / "docs/deployment.md").read_text()
    blocks = re.findall(r"^```sh\n# On: (.*?)\n(.*?)^```", guide, re.MULTILINE | re.DOTALL)
    assert len(blocks) == guide.count("```") / 2
    for patterns, script in blocks:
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


def test_installed_package_runs_local_cluster(cleanup):
    machine = ContainerNetwork(cleanup).start_container("laptop", {})
    machine.run_script(f"""
        apt-get install --yes --no-install-recommends /root/shardnat_*.deb etcd-server iputils-ping
        test -s /usr/share/man/man1/shardnat.1
        test -z "$(systemd-analyze verify --man=no shardnat-{{shard,router,host}}.service 2>&1)"
        shardnat cluster up
        shardnat cluster exec vm-1-0 -- ping -c1 {SERVER_ADDRESS}
        shardnat cluster down
        apt-get purge --yes shardnat""", timeout_s=300)


def test_guide_gives_cluster_that_carries_download_through_rolling_restart(cleanup, tmp_path):
    network = ContainerNetwork(cleanup)
    machines = {name: network.start_container(name, ADDRESSES[name]) for name in ADDRESSES}
    host, operator = machines["host-0"], machines["operator"]
    (tmp_path / "file").write_bytes(os.urandom(64 << 20))
    checksum = compute_checksum(tmp_path / "file")
    start_web_server(machines["upstream"], tmp_path, cleanup)

    follow_guide(machines)
    assert compute_checksum(host.root / "root/download") == checksum
    for address in ("10.1.0.20", "10.1.0.30", "10.1.0.40"):
        host.run_script(f"curl --max-time 5 {address}:7399")
        assert host.run_script(f"ip netns exec vm1 curl --max-time 1 {address}:7399",
                               check=False).returncode != 0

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
        copy.write(download.stdout.read())
    assert compute_checksum(tmp_path / "copy") == checksum
