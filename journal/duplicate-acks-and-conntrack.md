# Restoring a conntrack's timeout after duplicate ACKs

## Problem

A server answers each duplicate of delivered data with the same ACK. Linux's conntrack in front of it takes four identical ones for retransmissions, and lowers the entry's timeout from 5 days to 300 s
until any other segment passes. If the connection then idles, it breaks. [bug-replay-shortens-conntrack-timeout.md](bug-replay-shortens-conntrack-timeout.md) fixed the VM's end.

## Options

Measured with Linux TCP, a conntrack firewall and a relay that treats a burst of 8 segments as unconfirmed and replays it after 7 ms. The round trips were 1.4 and 40 ms with the firewall
0.4 ms from the server, and 40 ms with it 10 ms away. Each cell counts the short timeouts of 15 connections, 5 for each path.

| Cure | Originals delivered | 15 ms late | 400 ms late | Stall if they are lost |
|---|---|---|---|---|
| None | 15 | 15 | 15 | 8 ms |
| The router delays each flow's last copy by 5 ms | 5 | 15 | 15 | 13 ms |
| It repeats that copy after 5 ms | 5 | 15 | 15 | 8 ms |
| It repeats that copy after 20 ms | 0 | 0 | 15 | 8 ms |
| The host sends one ACK, 50 ms after the last of three or more duplicate ACKs | 0 | 0 | 0 | 8 ms |

A router's cure works only if its segment passes the firewall after the last duplicate ACK, which it cannot know. A longer delay makes the segment stale, and older conntracks mark that as invalid.
The router would also have to parse TCP again, and hosts would need the same code for their own replays.

The host has seen the duplicate ACKs, so its segment follows them by construction, whatever caused them. It has the connection's current numbers, so it is never stale.

The host sends its ACK 50 ms after the second redundant ACK of a run, if no other segment has passed by then. That needs only the VM's last window in the flow entry. An ACK for each duplicate would itself be a run.
It has no timestamp option. Linux accepts that, and a stack that discards it is behind the conntrack anyway.

`tests/e2e/test_duplicate_acks.py` checks it with the gateway and a real conntrack, and fails on 0.6.0. The VM sends the duplicates there, because a test cannot time a replay.
