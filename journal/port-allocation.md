# Port allocation

## Problem

A port must be unguessable, found at once when it is the last one, and outside two quarantines, one of
which depends on the new flow's remote endpoint.

## Choice

Random probing of a bitmap needs 258,048 probes on average for a slice's last port, and a FIFO of free
ports is guessable. Each address instead has a permutation of its ports in three parts: unrestricted,
restricted (free, but not towards some remote endpoints), and unavailable. A draw is one random index,
and a change of state at most two swaps. Entries are stored XOR their own position, so zeroed memory
is a valid pool and a new table costs nothing.

Restricted ports are sampled only when the tenant may take no unrestricted port. With 32 probes for each
address a refusal cost 9 us, which a flood pays for every SYN. With 8 it costs 2.4 us.

Taking the first eligible sample was a mistake. The peak workload once reused a port 1.3 s after its
quarantine, and the checker counted an early reuse: the previous flow had lost its last SYN in a
failover, so it ended 4 s later for its endpoints than for the gateway. The search now stops only at a
port from the older half of the restricted ones, and otherwise takes the oldest sample.

### Attempts at an exact search

Two prototypes scanned the quarantine queue after the samples had failed. Both found the port in `PortAllocatorTest.FindsTheOnlyPortThatHasNotServedTheRemote`.
Each then ran once for 200 simulated seconds on a /30, on a busy machine. One tenant opened and closed 10,000 flows/s to one server, a second 100/s to that server,
and others 1,000/s to distinct servers.

| Search | CPU time of a refusal, us | First tenant's admissions | Of which within 1 s of a quarantine's end | Others' refusals |
|---|---|---|---|---|
| Samples only | 8.5 | 724,961 | 107,708 | 1,976 |
| A full scan. The first tenant stopped after two refusals in each 100 ms | 675 | 730,053 | 149,652 | 2,030 |
| A scan that resumes from a cursor for each server | 4.6 | 728,067 | 147,273 | 2,040 |

With full scans, 1,500 refused SYNs/s would saturate a worker. The cursor is cheap, but misses a port whose older release expires behind it.
It admitted 0.4% more of the flood, helped no other tenant, and made the early reuse described above 37% more frequent. Both were dropped.

### The exact search

A refusal while a port is eligible is a wrong answer, however rare. Samples fail only for a server that has used most of an address's ports, and a port
serves at most five servers in 65 s, so an address has few such servers. `ServedPorts` keeps a bitmap of the used ports for each of the last eight,
and each release and each expiry updates it. The search is then an AND of two bitmaps.

On a full /30 and a busy machine, the first refusal took 1.4 ms, to build the bitmaps from the queue, and each later one 9.4 us. The prototypes' cost
remains: the last eligible ports are mostly those whose quarantine has just ended. The preference for older ones still applies to the samples.

## Departure from the starting design: a second threshold

The starting design's rule, holdings < alpha x free ports, forgets a port after 15 s. A tenant that closes
connections to one server at once can thus pass through the whole pool in 65 s. Every free port is
then restricted towards that server, and other tenants cannot reach it. So taking an unrestricted
port also requires that the tenant's holdings, with the restricted ports that it left, are below alpha
x the unrestricted ports. The test is made for each address, or the heavy tenant would empty the one
that a small tenant prefers.

`PortAllocatorTest` has both sides. Beside 10,000 connections a second, a tenant with 100 a second to
the same server is never refused and keeps one address. Alone, 3,000 distinct flows a second to one
server are never refused; by calculation they occupy 226,000 ports of the 229,000 allowed, so that is
the limit of a /30 unless tuples repeat. That threshold failed beside third tenants; see [bug-port-reserve-of-a-server.md](bug-port-reserve-of-a-server.md).

## Taking a port back

A client that churns faster reuses its 28,000 ephemeral ports within the 10 s that closed sessions
linger. Returning a reused tuple's port bounds such a client by its tuples instead of its rate. A
direct-mapped cache of 8,192 recent releases finds the port. A miss only costs a fresh port, so the
cache is not in snapshots.

## Unrestricted ports also avoid the most recent

With both quarantines equal, a run with starved nodes reported 14 early reuses. The endpoints' last packets had been
dropped, so they counted their flows live for longer than the shard did, and a uniform draw took some ports the moment
their quarantine ended although most of the pool was idle. Each port now stores, in a spare byte, the generation in which it
became unrestricted. A draw is repeated while it hits the newest quarter, at most 16 times.

## Bitmaps instead of the permutation

The permutation and the generation bytes cost too many cache misses; see [new-flow-cost.md](new-flow-cost.md).
Two bitmaps now mark the ports of the last two generations, each a quarter of the unrestricted ports.
