"""Debian containers that run systemd, in network namespaces with no route out."""

import contextlib
import os
import secrets
import shlex
import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import REPOSITORY, Result, run_command
from harness.waiting import wait_until

_IMAGE = REPOSITORY / "build/deployment-image"
_NSPAWN_ENVIRONMENT = {"SYSTEMD_NSPAWN_LOCK": "0", "SYSTEMD_NSPAWN_API_VFS_WRITABLE": "network"}


class Container:
    def __init__(self, namespace: str, init_pid: int) -> None:
        self.namespace = namespace
        self.root = Path(f"/proc/{init_pid}/root")
        self._init_pid = init_pid

    def get_shell_command(self, script: str) -> list[str]:
        return ["nsenter", "--all", f"--target={self._init_pid}", "env", "-i", "HOME=/root",
                "DEBIAN_FRONTEND=noninteractive", "bash", "--login", "-c", f"set -e\n{script}"]

    def run_script(self, script: str, **options: Any) -> Result:
        return run_command(*self.get_shell_command(script), stdin=subprocess.DEVNULL, **options)


class ContainerNetwork:
    """`cleanup` removes everything that this object creates."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self._cleanup = cleanup
        self._prefix = f"shardnat-{secrets.token_hex(4)}-"
        self._switch = self._add_namespace("switch")
        self._bridges: set[str] = set()

    def start_container(self, name: str, addresses: dict[str, str]) -> Container:
        """`addresses` is by device. Devices of the same name share a /24 network."""
        namespace = self._add_namespace(name)
        for device, address in addresses.items():
            self._connect_device(namespace, device, address)
        joins = "".join(f"echo $$ >{shlex.quote(str(group))}/cgroup.procs; "
                        for group in self._add_control_groups(namespace))
        process = self._cleanup.enter_context(subprocess.Popen(
            ["sh", "-ec", f'{joins}exec "$@"', "sh",
             "systemd-nspawn", "--quiet", "--boot", "--register=no", "--keep-unit",
             "--console=passive", "--resolv-conf=off", "--volatile=overlay",
             f"--directory={_IMAGE}", f"--machine={namespace}", f"--hostname={name}",
             "--bind-ro=/dev/null:/etc/hostname", "--system-call-filter=bpf",
             "--capability=CAP_NET_ADMIN,CAP_BPF,CAP_PERFMON",
             f"--network-namespace-path=/run/netns/{namespace}"],
            env={**os.environ, **_NSPAWN_ENVIRONMENT},
            stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL))
        self._cleanup.callback(process.terminate)
        init_pid = wait_until(
            lambda: run_command("pgrep", "-xP", process.pid, "systemd", check=False).stdout,
            f"systemd runs in {name}")
        container = Container(namespace, int(init_pid))
        wait_until(lambda: container.run_script("systemctl is-active multi-user.target",
                                                check=False).returncode == 0, f"{name} has booted")
        container.run_script("chmod 666 /dev/net/tun")  # As udev does on a real machine.
        return container

    def _add_namespace(self, name: str) -> str:
        namespace = self._prefix + name
        run_command("ip", "netns", "add", namespace)
        self._cleanup.callback(run_command, "ip", "netns", "delete", namespace)
        return namespace

    def _add_control_groups(self, name: str) -> list[Path]:
        """Each systemd needs a control group of its own, and this machine may run no systemd."""
        groups = []
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, controllers, parent = line.split(":", 2)
            if controllers in ("", "name=systemd"):
                selector = f"--options={controllers}" if controllers else "--types=cgroup2"
                mount_point = run_command("findmnt", "-fno", "TARGET", selector).stdout.strip()
                groups.append(Path(f"{mount_point}{parent}/{name}"))
                groups[-1].mkdir()
                self._cleanup.callback(run_command, "find", groups[-1], "-type", "d", "-delete")
        return groups

    def _connect_device(self, namespace: str, device: str, address: str) -> None:
        bridge = f"bridge-{device}"
        if bridge not in self._bridges:
            self._bridges.add(bridge)
            run_command("ip", "-n", self._switch, "link", "add", bridge, "up", "type", "bridge")
        port = f"to-{address}"
        run_command("ip", "-n", self._switch, "link", "add", port, "master", bridge, "up",
                    "type", "veth", "peer", "name", device, "netns", namespace)
        run_command("ip", "-n", namespace, "address", "add", f"{address}/24", "dev", device)
        run_command("ip", "-n", namespace, "link", "set", device, "up")
        # As on a wire, packets are segmented and have checksums. Without GRO, a veth device
        # discards its peer's XDP frames.
        run_command("ip", "netns", "exec", namespace, "ethtool", "--offload", device, "tx", "off")
        run_command("ip", "netns", "exec", self._switch, "ethtool", "--offload", port,
                    "tx", "off", "gro", "on")
