# A fast restart of a host agent lost packets

**Found by** model testers of the hosts and of the package.

**Symptom.** An agent that restarted while its first router was down lost about 64 packets. One that started 700 to 900 ms after a crash could lose
all that were queued.

**Cause.** The agent read its devices before any router had answered a probe, and kept no copies until then. The descriptor store's timer was
restarted only by the 200 ms maintenance loop.

**Fix.** Until the first echo the agent keeps copies, and sends them through another router if theirs is still silent 12 ms later. Holding the packets
instead was tried first, but delayed every start in which no router answers probes. A thread of the store restarts the timer every 10 ms. It cannot count
from the death of the process, because the packets of an earlier pause would then outlive their maximum age.

**Cost.** 100 more wakeups a second. A router that answers its first probe over 12 ms after another one causes duplicates.

**Tests.** `HostAgentTest.PacketsBeforeTheFirstEchoAvoidADeadRouter` and `DescriptorStoreTest.RetentionCountsFromTheEndOfTheProcess`.

## Many namespaces

A model tester's agent with 200 VMs in their own namespaces took 1.36 s to start, against 0.27 s on 0.5.0. It read every namespace's drop counters
before it started its worker, and now does so afterwards. On a busy machine, the first packet followed the start command by 0.91, 0.54 and 0.51 s before,
by 0.46, 0.45 and 0.46 s after, and by 0.44, 0.33 and 0.25 s on 0.5.0. The rest was not traced, and no test covers this order.
