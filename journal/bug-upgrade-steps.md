# Two faults of the upgrade steps

**Found by** a model tester of the operator's tools, who followed the changelog word for word.

**Tokens.** The steps gave each host its own token before the rolling restart. An agent reads its token only at its start, so `status` called every agent down that had yet to
restart, and the restart's own check could not pass. That step now follows the restart, and changes one host at a time.

**An old command.** After `shard remove --force`, a `shard drain` of 0.5.0 rewrote the map without the marks of that removal. When a slice later lost both replicas and an agent restarted,
151 of 151 referred flows on intact slices were reset. A released command cannot be changed, and a format that it refuses would stop 0.5.0's shards during the upgrade too.
The steps now say to upgrade every operator's command first.

**Tests.** None: the programs are unchanged.
