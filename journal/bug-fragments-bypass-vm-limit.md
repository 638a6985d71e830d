# Fragmented first packets bypassed the VM's limit

Model testers of the hosts and of isolation opened thousands of flows with fragmented datagrams, at a `vm_limits.first_packet_rate` of 100.

**Cause.** The limiter asked whether a packet can open a session, which is false for any fragment.

**Fix.** A first fragment counts like its whole packet. One that is too short to show its TCP flags counts as a SYN. The fragments
that follow a refused one are dropped too, or they would displace the tenant's other incomplete packets on the shard. The limiter
now keys a flow by its ports and destination, because the agent's flow hash omits a fragment's ports.

Test: `VmLimiterTest`. Its `FragmentedFirstPacketsCountAsNewFlows` fails if no fragment counts as a first packet.
