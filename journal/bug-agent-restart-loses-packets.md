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
