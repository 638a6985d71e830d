"""The peer: nftables SNAT for tenants in VXLAN, optionally replicated by conntrackd."""

import itertools
import os
from collections.abc import Sequence
from ipaddress import IPv4Network

from . import addresses
from .cpus import CpuAllocator
from .generator import HOST_COUNT, LANE_COUNT, Generator, connect_edge, steer_link
from .rate_search import Rig
from .testbed import Namespace, Testbed, connect_namespaces, wait_until

PUBLIC_ADDRESSES = [addresses.PUBLIC_PREFIX[offset] for offset in range(1, 17)]
HOST_ADDRESSES = [str(addresses.HOST_PREFIX[index + 1]) for index in range(HOST_COUNT)]

# The tunnel's own packets skip connection tracking, which makes these the cheapest rules that work.
RULES = """
table ip gateway {{
  chain tunnel_input {{
    type filter hook prerouting priority raw; {tunnel_match} notrack
  }}
  chain tunnel_output {{
    type filter hook output priority raw; notrack
  }}
  chain translation {{
    type nat hook postrouting priority srcnat
    oif {outside} snat to {first_address}-{last_address}
  }}
}}
"""

# Two events for each connection instead of one for each TCP state.
REPLICATION_RULES = """
insert rule ip gateway translation ct event set assured,destroy
insert rule ip gateway tunnel_input iif sync notrack
"""

CONNTRACKD_CONFIG = """
Sync {{
  Mode FTFW {{
    ResendQueueSize 262144
    DisableExternalCache {writes_to_kernel}
  }}
  UDP {{
    IPv4_address {local}
    IPv4_Destination_Address {remote}
    Port 3780
    Interface sync
    SndSocketBuffer 33554432
    RcvSocketBuffer 33554432
  }}
}}
General {{
  Systemd off
  HashSize 524288
  HashLimit 1048576
  LockFile {stem}.lock
  UNIX {{
    Path {stem}.socket
  }}
  NetlinkBufferSize 268435456
  NetlinkBufferSizeMaxGrowth 268435456
}}
"""


def configure_nat(gateway: Namespace, tunnel_address: str = addresses.GATEWAY_ADDRESSES["inside"],
                  host_addresses: Sequence[str] = HOST_ADDRESSES,
                  devices: tuple[str, str] = addresses.SIDES) -> None:
    """Adds SNAT, and a tunnel to each host for the addresses of its VMs."""
    commands = [f"link add tunnel address {addresses.GATEWAY_MAC_ADDRESS} mtu 1450 type vxlan id 1 "
                f"local {tunnel_address} dstport {addresses.VXLAN_PORT} "
                "nolearning noudpcsum", "link set tunnel up"]
    subnets = addresses.VM_PREFIX.subnets(new_prefix=addresses.VM_PREFIX_LENGTH_PER_HOST)
    for index, subnet in enumerate(itertools.islice(subnets, len(host_addresses))):
        commands += [f"neighbor add {subnet[0]} lladdr {get_host_mac_address(index)} dev tunnel",
                     f"route add {subnet} via {subnet[0]} dev tunnel onlink"]
    gateway.run_ip_commands(commands)
    gateway.run("bridge", "-batch", "-", standard_input="\n".join(
        f"fdb add {get_host_mac_address(index)} dev tunnel dst {address}"
        for index, address in enumerate(host_addresses)))
    inside, outside = devices
    gateway.run("nft", "-f", "-", standard_input=RULES.format(
        tunnel_match=f"ip daddr {tunnel_address}" if inside == outside else f"iif {inside}",
        outside=outside, first_address=PUBLIC_ADDRESSES[0], last_address=PUBLIC_ADDRESSES[-1]))
    gateway.set_sysctls({"net.netfilter.nf_conntrack_checksum": 0,
                         "net.netfilter.nf_conntrack_events": 0,
                         "net.netfilter.nf_conntrack_tcp_be_liberal": 1,
                         "net.netfilter.nf_conntrack_tcp_timeout_time_wait": 1,
                         "net.netfilter.nf_conntrack_udp_timeout": 300,
                         "net.netfilter.nf_conntrack_udp_timeout_stream": 300,
                         "net.ipv4.ip_early_demux": 0})


def connect_vm(host: Namespace, host_address: str, vm: Namespace, tunnel_address: str,
               server_prefix: IPv4Network) -> None:
    """Joins the first host's first VM, by the device `eth1`, to the tunnel of configure_nat()."""
    vm_address, vm_next_hop, tunnel_next_hop = (addresses.VM_PREFIX[index] for index in (1, 2, 3))
    connect_namespaces(host, str(vm_next_hop), vm, str(vm_address), "eth1")
    vm.run_ip_commands(["link set eth1 mtu 1450", f"route add default via {vm_next_hop}"])
    host.run_ip_commands([
        f"link add tunnel address {get_host_mac_address(0)} mtu 1450 type vxlan id 1 "
        f"local {host_address} remote {tunnel_address} dstport {addresses.VXLAN_PORT} "
        "nolearning noudpcsum",
        "link set tunnel up",
        f"neighbor add {tunnel_next_hop} lladdr {addresses.GATEWAY_MAC_ADDRESS} dev tunnel",
        f"route add {server_prefix} via {tunnel_next_hop} dev tunnel onlink"])
    host.set_sysctls({"net.ipv4.ip_forward": 1})


def get_host_mac_address(host_index: int) -> str:
    return f"02:00:00:01:{host_index // 256:02x}:{host_index % 256:02x}"


def start_conntrackd_pair(testbed: Testbed, primary: Namespace, backup: Namespace,
                          writes_to_kernel: bool) -> list[int]:
    """Returns the process ids. Without `writes_to_kernel`, the backup only caches its replicas."""
    primary_address, backup_address = "10.0.0.1", "10.0.0.2"
    connect_namespaces(primary, primary_address, backup, backup_address, "sync")
    process_ids = []
    for name, namespace, local, remote in (("primary", primary, primary_address, backup_address),
                                           ("backup", backup, backup_address, primary_address)):
        namespace.set_sysctls({"net.netfilter.nf_conntrack_events": 1})
        stem = testbed.directory / name
        config = stem.with_suffix(".conf")
        config.write_text(CONNTRACKD_CONFIG.format(
            local=local, remote=remote, stem=stem,
            writes_to_kernel="on" if writes_to_kernel else "off"))
        process_ids.append(testbed.start_process(name, namespace, ["conntrackd", "-C", config]).pid)
        wait_until(lambda: bool(namespace.run("conntrackd", "-C", config, "-s")), "conntrackd")
    return process_ids


def _start_replication(testbed: Testbed, gateway: Namespace, cpu: int) -> None:
    backup = testbed.add_namespace("backup")
    for process_id in start_conntrackd_pair(testbed, gateway, backup, writes_to_kernel=False):
        os.sched_setaffinity(process_id, [cpu])
        # It makes itself a real-time process, which would preempt packets for each single event.
        os.sched_setscheduler(process_id, os.SCHED_BATCH, os.sched_param(0))
    gateway.run("nft", "-f", "-", standard_input=REPLICATION_RULES)


def start_rig(testbed: Testbed, flow_count: int, is_replicated: bool = False) -> Rig:
    """Starts the gateway with all of its work on one CPU."""
    allocator = CpuAllocator(testbed)
    measured_cpus = allocator.take_cpus(1)
    gateway = testbed.add_namespace("gateway")
    switch = testbed.add_namespace("switch")
    for side in addresses.SIDES:
        connect_edge(gateway, switch, side)
        steer_link(gateway, measured_cpus, switch, allocator.take_awake_cpus(1), side)
    configure_nat(gateway)
    if is_replicated:
        _start_replication(testbed, gateway, measured_cpus[0])
    tunnel_address = addresses.GATEWAY_ADDRESSES["inside"]
    generator = Generator(testbed, switch, allocator.take_cpus(LANE_COUNT), flow_count,
                          [f"vxlan_endpoint={tunnel_address}:{addresses.VXLAN_PORT}"])
    generator.add_routes({f"{tunnel_address}/32": "inside",
                          str(addresses.PUBLIC_PREFIX): "outside"})
    generator.open_flows()
    return Rig(generator, measured_cpus)
