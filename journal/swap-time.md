# The time of a swap

## Problem

A takeover waits for one etcd transaction for each slice. In the local cluster they took 2.6 to 7.8 ms, but that
cluster uses plain HTTP and one member. The deployment guide uses TLS and three members, and had never been timed.

## Method

Three members of etcd 3.4.23 ran on loopback and 7 CPUs, with P-256 client certificates. A new client started its
watch, waited, and submitted some conditional writes at once, as a takeover does. Each figure is the time until the
last answer, in ms: the median of 9 clients, with the range.

| Concurrent writes | HTTP | TLS | TLS, the client's second burst |
|---|---|---|---|
| 1 | 5.0 (4.4 to 5.9) | 5.1 (4.8 to 5.9) | 5.1 (4.5 to 7.4) |
| 4 | 6.2 (5.2 to 10.0) | **24.0** (22.2 to 25.9) | 5.7 (4.9 to 6.9) |
| 16 | 9.8 (7.4 to 14.3) | **100.6** (73.7 to 112.2) | 8.3 (7.7 to 11.5) |

Only the watch's probe kept a connection open. Each further HTTP/1.1 request needed its own, and the client's one
thread did those handshakes in turn. A comment claimed that idle connections stay open, but nothing opened them, and
libcurl closes them after 118 s. So nearly every real takeover was a first burst.

## Options

| Option | Result |
|---|---|
| Open one connection for each slice of a shard to every member, and use them every 10 s | Chosen. It costs 1.2 more reads a second for each shard |
| One nested transaction for all slices | Not built. With open connections it could save the 0.6 ms between one write and four. Workers submit at slightly different times, so it would have to wait for them |
| HTTP/2 | Not built. A timeout would not close a dead connection, which all requests then share |

| Concurrent writes with TLS, run alternately | Before | After |
|---|---|---|
| 4, three runs | 23.7, 23.6, 22.2 (worst 31.0) | 6.0, 4.8, 5.9 (worst 15.9) |
| 16, one run | 90.4 (worst 101.8) | 7.8 (worst 10.6) |

## A member that fails with the owner

A failure domain often holds an etcd member too. If the buddy's preferred member is silent, the swap waits for the
hedged attempt. With that member paused (not the leader), four writes took 229 ms (226 to 235). The first hedge of a
transaction now comes after 50 ms instead of 200, and they take 57 ms (56 to 60); open connections account for about
20 ms of the gain. The delay then doubles up to 200 ms, so a slow etcd gets 7 attempts in a second instead of 5. A
constant 50 ms would give it 20.

An election timeout of 200 ms instead of 500 was drafted and dropped without a measurement. It helps only when the
leader fails with a shard, which already stays under 1 s of the promised 3 s. Any 200 ms stall of the leader's disk
would then start an election.
