# The local cluster with XDP and a border router

**Problem.** The [first local cluster](local-cluster.md) cannot test the routed data path. macvlan has no
native XDP. Its faults are nftables hooks inside a machine, which see neither the input nor the output of an
XDP program, so a "crashed" shard would go on translating and answering probes. And shards now send plain
IP, which needs a real gateway and real routes back to the routers.

## Underlay

See [underlay-switch.md](underlay-switch.md).

A router has one interface here, although the deployment guide gives it a second one for the uplink. That halves
the devices and lets one rule cut any pair of machines. The cost: this cluster does not test redirects between interfaces.

## Border router

`border-0` runs BIRD with the guide's BFD timers, and forwards between the underlay and `internet`. ECMP hashes
ports, so the replies of one server use all routers. The public aggregate is a blackhole, because an ICMP error during a
withdrawal would end connections. BIRD waits at most 2 s after an error, not the guide's 30, so that repeated faults do not slow a test.

BIRD cannot connect sooner than about 1 s after its start, so it starts with the nodes.

## Faults

- Cuts match the ports of the switch, not addresses, because a translated packet
  does not carry its shard's address.
- A crash first drops everything on the machine's port, and then kills its processes and
  removes its XDP program and BIRD's routes. The first cluster begins with SIGSTOP. That would not stop the program, and
  would turn each crash into a pause followed by a crash. Setting the port down would be a loss of carrier.
- Sockets that the killed processes leave in the kernel survive, and are cut off until they time out or the machine starts.

## What it found

`tests/e2e/test_fast_path.py` passed on its first run, and then failed in 5 of the next 24 fault cases.

- **Lost first packets.** A router replays to the buddy after about 6 ms, but the buddy's link to the dead owner stays up for
  several times as long. The buddy relayed the copy into that link, and a copy is never replayed again. Allowing a second replay would
  multiply packets. Now a copy waits until the owner has sent a bundle after the copy's arrival, or until the takeover. The time is
  that of the bundle's opening, because a stalled buddy may read an old bundle after the copy. With a new flow every 2 ms, 5 of 6
  crashes lost a packet before, and 0 of 30 crashes, kills and pauses after.
- **Old packets after a pause.** Without XDP, a resumed shard translated what its socket had held for 1.5 s. The first
  test of this could not fail: all its flows had one server address, and so one slice.
- **Packets for a removed slice.** The router held them for `route_retention`, so a host with an old map lost first packets. As on the
  linked path, they now go to any slice that has a route.
- **An echo that came too early.** Without XDP, a worker sent its echo before the packets that it had translated in the same
  iteration, so a kill between the two lost a confirmed packet: once in about 15 runs of that case. Such packets now count as left to the worker, and only
  its progress confirms them. Sending the echo last would not cover a shard's other workers.
- **Wrong checks.** SIGSTOP takes effect after `kill` returns, so a worker could stop with a packet in its output buffer. A server's `TCPSynRetrans` also counts its answer to a replayed SYN, so only the VMs' counts show a loss.

One run each, with 48 UDP flows that send every 20 ms, and XDP:

| Fault | Longest gap | Lost |
|---|---|---|
| A router's process is killed or paused | 17 ms | 0 |
| One shard is cut from one router, or from both | 56 ms | 0 |
| A host is cut from one router | 92 ms | 0 |
| A router crashes, or is cut from the border router | 277 ms, until BFD expires | 251 to 267 |
| A router is cut from all shards | 668 ms | 810 |
| A shard is cut from the border router or from a host | Until the cut ends, because nothing checks the output path yet | All on that path |
