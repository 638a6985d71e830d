# A handshake that meets a takeover

[Close notices](close-notices.md) have since replaced the SYN-ACK's wait.

A connection that the VM saw complete must keep the established timeout (2 hours) on the next owner, even if it
then stays idle. An unanswered SYN must not get that timeout: it would hold a port and quota, and block a
drain, for 2 hours. So the SYN-ACK waits for the commit of its Update. The open question was what to do when the
commit does not come.

| Option | Result |
|---|---|
| Never deliver without a commit | A two-shard cluster that has lost a shard never completes the handshakes in flight. |
| Deliver at once, and treat all opening sessions as established after every takeover | Safe. At peak, 3% of 9,000 crawler flows a second are unanswered, so each crash of one of 8 shards would turn about 2,000 of them into 2-hour sessions (computed, not measured). |
| Deliver after 500 ms. A new owner promotes opening sessions only if its log may lag by over 250 ms. | Built first, and wrong. In a simulated partition the buddy took over after 90 ms and promoted nothing. The deposed owner still had its lease and a router, and delivered the SYN-ACK at 500 ms. The flow died at the opening timeout. |
| Deliver once etcd confirms that the owner was still the owner 400 ms after the Update. Promote if the lag may exceed 300 ms. | Chosen. Any takeover after such a delivery has a lag of at least 400 ms. An ordinary crash promotes nothing. |

This departs from the starting design, in which a SYN-ACK goes at once when there is no buddy. The cost is up to about
500 ms for the handshakes in flight when a slice loses its buddy and finds no other.

That wait counts towards the packet's age. One seed lost a SYN-ACK when a shard was isolated during a handoff: 90 ms of failure detection, the scaled wait of
300 ms and 100 ms until the next read of etcd exceeded the scaled age of 480 ms. The default timers had room. The wait cannot start earlier, because the next
owner measures its lag from the Update. So the owner now reads as often as its store client allows, every 50 ms, and the cost is at most about 450 ms.
A read timed for each SYN-ACK would have the same worst case, because of that limit. `InterruptedHandoffTest` failed at 7 of 18 timings with the scaled timers.

The simulator found a related gap in idle timers. A deposed owner can keep translating, and so refreshing, a flow
until its lease ends. A new owner therefore restarts the timers at the end of that lease. At first it did so only
after a takeover, and a handoff 40 ms after a takeover expired a flow early. Then every new owner did, until
[checkpoints](session-checkpoints.md) carried the extension through a handoff.

## A reused tuple and a deposed owner

"Both replicas translate identically" fails once the new owner gives a flow *another* endpoint. In 1 of 20,000 seeds,
an owner was cut off together with one router. Its successor deleted a closed session, and the VM reused the tuple,
whose bucket had moved to another slice. The host then switched to the isolated router, and the old owner, within its
lease, sent the new connection's data from the old endpoint. A server answers that with a RST that the VM accepts.
The quarantine protects a port from other flows, but nothing protected a flow from another port.

| Option | Result |
|---|---|
| The old owner needs a barrier for a segment whose sequence numbers are far from the session's | Not built. Linux advances its initial sequence numbers by 16M a second, so a quick reuse looks like the same connection |
| The new owner refuses such a SYN for one lease | Not built. A connect would stall for up to 10 s |
| For one lease, an inherited session is not deleted, and a SYN makes a closed one an opening one | Chosen. It needs no heuristic. A connection that does so can stay on a draining shard |

The two owners measure that lease on different clocks. A margin on the new owner's side kept closed sessions past their
10 s, so the old owner now stops 5% early instead.
