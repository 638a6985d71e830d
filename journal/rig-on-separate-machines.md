# XDP on separate machines

## Questions

One machine carries an eighth of the brief's load, on one kernel and one clock. Only more machines can answer:

1. Do the promises hold when shards, routers and generators have kernels and clocks of their own, through a power loss? 8 shards on 10 machines are the smallest such cluster.
2. Do they hold with 64 shards, 2,000 hosts and 12M sessions, through the loss of a failure domain, and does a packet cost as much CPU as with 8 shards?
