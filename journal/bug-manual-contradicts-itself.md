# The manual contradicted itself

**Found by** a model that listed every promise of the documents, and by model testers of the environment and of the operator's procedures.

**Symptom and cause.** In twelve places one page had been changed and another not. Each was compared with the code or the measurements, and the false statement was corrected:

| Subject | What is true |
|---|---|
| `healthy` | It is also false with a critical problem, or needlessly shared failure domains |
| Losses in a failure | They are not only first packets |
| etcd and the 3 s | Established flows need no etcd for 90% of the lease. New flows do |
| A dead process's XDP program | It translates for 95% of the lease |
| A restart | It keeps sessions with no running replica only if the tables are kept |
| Refusals in a failover | None were measured for a machine's loss, and 702 for processes' faults |
| Withheld ports | They need `flow_log.directory`, not just a disk |
| The API's keys | The example file describes them, and the API needs the cluster key |
| A change of the protocol | It keeps sessions since 0.7.0, whose own upgrade could not, because 0.6.0 pinned no tables |

In two places the stronger statement is a promise of the product. P3 and P5 stay as they are, and the README lists the refusals of an added shard and the dormant sessions above a cap as bugs.

The guide compacted etcd to 1,000 revisions, which at 100 attaches a second is less than the required minute, and nothing bounded the retention from above. It now keeps 5 minutes.

**Test.** None can compare the meaning of two pages. `test_documentation.py` checks their links and names.
