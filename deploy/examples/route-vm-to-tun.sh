#!/bin/bash
# Usage: bash route-vm-to-tun.sh NUMBER ADDRESS
# Joins a VM's device tap-vmNUMBER to the TUN device of `vm attach --device nat-vmNUMBER`. Load
# host.nft first, and run this whenever the VM starts. `vm attach --tap` needs neither.
# Inside the VM, the MTU is 1,400 and the gateway is 169.254.0.1.
set -euo pipefail
number=$1 address=$2
tap=tap-vm$number nat=nat-vm$number table=$((1000000 + 2 * number))

sysctl net.ipv4.{ip_forward,fwmark_reflect}=1 net.ipv4.conf.{all,"$tap","$nat"}.rp_filter=0
ip address replace 169.254.0.1/32 dev "$tap"
# The guest's ARP entry stays valid after a migration.
ip link set "$tap" address 02:00:a9:fe:00:01 up
# Two tables for each VM keep overlapping addresses apart. The MTU leaves ICMP errors to the agent.
ip route replace default dev "$nat" mtu lock 65520 table $table
ip route replace default via "$address" dev "$tap" onlink table $((table + 1))
ip rule flush table $table
ip rule flush table $((table + 1))
# With `protocol kernel`, systemd-networkd does not delete the rules.
ip rule add priority 100 iif "$tap" table $table protocol kernel
ip rule add priority 100 iif "$nat" table $((table + 1)) protocol kernel
