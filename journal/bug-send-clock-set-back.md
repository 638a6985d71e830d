# A calendar that was set back stopped a host's flows

**Found by** reasoning about the [send clock](host-agent.md#the-send-clock).

**Symptom.** If an agent without its clock file restarted after the calendar was set back, shards dropped its VMs' packets as stale for as long as the step.

**Cause.** Nothing told the agent what its previous run had sent.

**Fix.** A worker answers a stale host message with its reading of the earlier clock, in the body of a `kAccepted`, which older agents ignore. The agent
announces each VM to every slice at its start, so every worker that knows the earlier clock answers. It only ever sets its clock forward, so a captured
answer does no harm. Letting the shard accept an older clock after a silence would have revived captured datagrams.

**Cost.** Packets are lost until the first answer. The agent saves the learned offset; at first it did not, and lost packets at every start.

**Tests.** `DataPathTest.HostMessageFromAClockThatWasSetBackGetsTheEarlierClock`, `SendClockTest.LearnedOffsetIsSavedAtOnce` and `HostAgentTest.SendClockThatWasSetBackAdoptsAShardsReading`.
