"""The address plan. bench/generator/population.h has the same prefixes."""

from ipaddress import IPv4Network

HOST_PREFIX = IPv4Network("10.64.0.0/16")
VM_PREFIX = IPv4Network("172.16.0.0/12")
VM_PREFIX_LENGTH_PER_HOST = 27
PUBLIC_PREFIX = IPv4Network("198.18.0.0/16")
SERVER_PREFIX = IPv4Network("198.19.0.0/16")

SIDES = ("inside", "outside")
GATEWAY_ADDRESSES = {"inside": "192.168.0.1", "outside": "192.168.1.1"}
NEIGHBOR_ADDRESSES = {"inside": "192.168.0.2", "outside": "192.168.1.2"}
GATEWAY_MAC_ADDRESS = "02:00:00:00:00:01"
NEIGHBOR_MAC_ADDRESS = "02:00:00:00:00:02"
VXLAN_PORT = 4789
