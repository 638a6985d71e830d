# The local cluster

**Problem.** Tests, the demo and `shardnat load` need real processes with silent crashes and one-way
cuts, several clusters at once, and no change to the machine's network. The underlay's cost counts
against the product in every local measurement.

## Underlay

Each node has a network namespace. Two ways to join them, with iperf3 sending 100-byte UDP datagrams
from one pinned core, alternately, on the 32-core machine while it also ran builds:

| Underlay | Datagrams sent per second, three runs |
|---|---|
| veth pairs on a bridge, `bridge-nf-call-iptables` off | 111k, 97k, 124k |
| **macvlan in bridge mode** (chosen) | 148k, 130k, 138k |

The sender's core runs the whole path. With macvlan a packet passes one backlog queue instead of two.
The cost: AF_XDP gets no native XDP there. Neighbors are static, because a failed ARP would turn a
silent crash into `EHOSTUNREACH`.

## Faults

- A cut is an nftables table in the *receiver's* namespace. A drop in the sender's output hook makes
  `sendmsg` fail, which tells the node about the fault. One table per cut lets cuts overlap and end
  separately, and leaves no hook where there is no fault.
- A crash is SIGSTOP, then a table that drops everything, then SIGKILL. With the kill first, the kernel
  answers with ICMP errors and RSTs; with the table first, the fault begins as a partition. Setting the
  link down would flush the static neighbors.
- Processes start with `posix_spawn`, because `fork` in the load generator would write-protect all its
  memory in the middle of a measurement.
- etcd keeps `fsync`, although a local cluster needs no durability. Every takeover includes one etcd
  write, and without it the measured stalls would be too short.

## Departure from the starting design

The starting design puts the upstream process in `internet`. Here it is the node `upstream-0` on the underlay,
and only its TUN device is in `internet`. So a capture there shows just what the internet would see,
and servers have no route to the underlay.

## Wrong guesses

- dnsmasq in `internet` closed every TCP connection. The first guess was that a local route for
  203.0.113.0/24 was not enough, but 256 addresses on `lo` changed nothing. It checks the *arrival*
  device, which had no address.
- CLI11 splits an argument such as `[a,b]`, even after `--`. `cluster exec` now reads `argv` itself.
- `nice` has no effect between sessions when the kernel has autogroups, and every node leads a session.
  etcd's session gets the nodes' priority too.

## Result

`cluster up` took 0.5 s with 4 shards and 5.2 s with 64; `cluster down` 0.1 s and 0.6 s (one run each).
