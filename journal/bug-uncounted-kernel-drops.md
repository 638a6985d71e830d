# Drops that only the kernel counted

The manual says that every drop is counted. A model reviewer found three that were in no counter of the gateway.

| Drop | Now |
|---|---|
| Overflow of a VM's device | The host agent's `device_queue_full`, from the time at which it opens the device |
| An internet packet in the shard's qdisc | `uplink_send_error`, through `IP_RECVERR` |
| A tunnel datagram in the qdisc | Open. `IP_RECVERR` would let unauthenticated ICMP errors fail a UDP socket's sends, and `UdpSndbufErrors` includes other programs |

Tests: `tests/e2e/test_device_drops.py`, and `QdiscDropTest`, whose second case is expected to fail.

A trial with `IP_RECVERR` on a plain UDP socket confirmed the objection. After each of 100 datagrams to a closed port, the next send to a live peer failed, against none
without the option. The unread errors also took 83 KB of the receive buffer. So one dead node, or forged ICMP errors, would disturb the traffic to all others.
