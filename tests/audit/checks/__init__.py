"""The promises as predicates over a History. registry.py lists the checks, which fail if:

P0  A live flow gets an error, another endpoint or wrong data, reaches another socket, or does not
    work at the end.
P1  A flow stalls for over 3 s, a command fails, the cluster is not healthy within 20 s, an epoch
    decreases, or a slice with a surviving replica is reset.
P2  Two flows have one public endpoint at once, or within a quarantine.
P3  A datagram is lost, a shard gets a new flow 1 s into its drain, an added shard gets none, or a
    session remains 12 s after its close or after every timeout.
P4  An isolated shard admits a flow, or the counters disagree with what clients lost.
P5  A tenant has more live flows than its cap.
P6  A first packet fails although its tenant is within its share of ports and below 95% of its cap,
    or a port is never released.
log `session whois` answers wrongly for one of 100 past flows.
run A client or server did not finish, or itself stalled for over 1 s.
"""
