# Answers to probes took a VM's packet tokens

A model tester of the clients gave a VM 8,000 idle connections and a `vm_limits.packet_rate` of 1,000. After one shard's crash, a flow at half that rate lost 517 of 10,000 datagrams.

**Cause.** The agent sent its answers to the shards' keepalives as packets from the VM, through the VM's limiter.

**Fix.** Answers have their own bucket with the same rate, so their load on routers stays bounded. An answer beyond it still goes directly to the shard, so it is not counted as a drop.

**Test.** `HostAgentTest.AnswersToProbesHaveTheirOwnRateLimit`.
