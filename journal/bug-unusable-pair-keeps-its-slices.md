# Two unusable replicas kept a slice that another shard could serve

**Found by** a model tester of the core. The times are the longest UDP stalls of its scripts.

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| An owner without a BGP session replaced its working buddy by its first choice, which had none either | A learner was compared only with the owner | An unusable learner replaces a usable buddy only if that has failed | 15 to 20 s | 0.4 s |
| The only shard with an uplink was draining | The search accepted only active shards | An unusable pair accepts any, and a draining shard replaces an unusable buddy | The whole fault | 0.8 s |
| A failure domain and one more shard lost their uplinks | The search always tried the first four candidates | Each second it takes another four, spread over the whole order | The whole fault | 1.1 s |
| Three uplinks failed in turn | The hold-down after the replacement of an impaired buddy also stopped that search | It no longer does | 3.8 s | 1.0 s |

Trying all candidates at once would open a link between every two shards in an outage of the whole fabric.

**Cost.** In such an outage, a slice of a large cluster starts up to four learners a second, not four in 5 s. A draining shard stays a buddy while no active shard is usable.

**Tests.** `HealthSearchTest`, and `BuddyReplacementTest`'s `OwnerWithoutABgpSessionKeepsItsOnlyUsableBuddy`, `UnusablePairHandsOverToADrainingShard`,
`DrainingShardReplacesAnUnusableBuddy` and `UnusablePairHandsOverJustAfterAReplacement`.
