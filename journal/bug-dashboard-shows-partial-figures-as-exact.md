# The dashboard showed partial figures as exact

**Found by** a model tester of the dashboard, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Billed traffic had no mark while shards were silent | Only the packet rates had one | It is a lower bound until every shard with a slice has measured a rate |
| It then showed five times the real rate | A restarted shard counted its predecessor's bytes in its first 3 s | The first collection starts the period, and adds nothing to it |
| "Refused 0" after a shard's crash | The dashboard had never heard that shard's counts | `unknown` while a member is silent |
| A second prefix's sessions were beside the first | A group was named by its first prefix | The row lists up to four |
| Every card said "0 sessions" with added addresses | It summed the slices of the shard's own prefix | It has the count of `status` |
| A stopped drained shard looked crashed | Silence decided the state | It is `drained` and "stopped" |
| A reset's event claimed that flows use other slices, and lacked the slice | The replica cannot know that, and rows dropped the name | It says that this slice admits none, and a row of one slice names it |
| A problem's age restarted with the slice's owner | It was keyed by node | It is keyed by slice |
| Tables overflowed at 320 px | Cells never wrapped | They do below 390 px |

**Not changed.** The cap of a tenant that no shard reports stays "unknown", which is true, because the dashboard asks only shards. A running dashboard still keeps a former cluster's failovers, with their times.

**Cost.** A shard reports no billed rate for its first 3 s. The bills themselves never used these rates.

**Test.** `tests/e2e/test_dashboard_counts.py`, `OverviewBuilderTest.ProblemOfASliceOutlastsItsOwner` and `OverviewBuilderTest.EventOfOneSliceNamesIt`.
