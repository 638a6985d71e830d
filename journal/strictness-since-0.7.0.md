# Are the tests and promises as strict as those of 0.7.0?

A model reviewer that wrote none of the code read each change to an existing test, harness, checker, mutation, script and page of the manual from 47c36822 (0.7.0) to f7807378.
No workload and nothing in `load` had changed, and no test file was deleted. It read few of the new tests, and ran no seed and no mutation.

## Restored

| Check | What it had lost | Now |
|---|---|---|
| `list_vms()` of the harness | It accepted exit code 1 in every test, although one call lacks etcd | Only that call accepts it |
| `test_connections_that_a_takeover_missed...` | `session list` now omits ended sessions, so a port that was never released passed | It counts bound ports |
| `trace` | Both tests of `vm_unreachable` now rightly expect `unknown` for a silent agent, which left that reason without a test | A host is cut from its routers |
| `test_replay_adds_nothing` | Its lower bound came from the gateway's own counters alone | The bound of 90% applies too |
| `test_hypervisors_announcement...` | Since a move carries the MAC address, ARP had nothing to correct, and would have hidden a replaced address | The guest answers no ARP request. A second test has the agent learn the wrong address first |

## Accepted

| Change | Verdict |
|---|---|
| The usage checker keeps a packet's mark until its delivery | The old checker lost the mark, which was an error |
| It excuses a packet whose relay was lost | Needed, because only a copy can arrive. Slightly wide: a held relay or a lost copy also excuses a delivered original |
| A session's first second restarts after an idle timeout | It follows the [documented rule](copies-start-nothing.md). Slightly wide: each packet that was sent before the first delivery restarts it too |
| `test_simultaneous_close_that_a_takeover_missed_ends` | As strict. It counts what the list used to show |
| `tenant usage` exits with 1 while a shard is silent | As strict: the counts are still exact, and the shard is named |
| Expected failures of an ignored RST, an unlisted shard and a late deletion | Each successor has the same case and requires the right answer |
| The expected failure of a flow beyond its VM's share | Such a flow is now refused, so the case cannot be built. The rule for an untagged packet at a deposed owner has a test, but no mutation any more |
| `CloseRuleTest`, `FlowScannerTest`, `PacketVerdictTest`, `RuleChangesTest`, `FlowTagTest` | Each changed assertion had required a bug. The neighboring case keeps a test |
| `MergeRepliesTest` | A deletion of 0.6.0 in only one log now gives no `end_time`. It looks the same as the false one |
| Seven load tests run one at a time | No bound, seed or workload changed, but this is no fix: a starting host can still stall a shard on its machine, and the lost mapping has only a probable cause |
| `measure_commands.py usage` starts a second cluster | It avoids a timeout of the product with 47,000 late files |
| Other unit tests, and two mutations | They follow changed interfaces |

## Promises

- **Weakened in place of a fix.** Usage excluded every dropped packet, and now only those that a shard drops. [No fix was tried](bug-copies-are-not-billed.md#replies-that-a-host-drops), so the README lists it.
- "A detach ends a VM's sessions" does not hold for UDP after a quick attach. Only the journal said so, and now the README does.
- The table of double faults omitted the outdated replica whose etcd has kept its cluster token, and so promised too much.
- "Only first packets are lost" was false and is gone. The README keeps those losses as a bug.
- The restart's promise now names the tables, as the page on failover already did.

## A host's reboot

[The argument](bug-closed-connections-stay-in-the-cap.md#what-stays-open) shows that a new boot and a probe with wrong numbers prove nothing. It does not show that no fix exists.
With exact numbers the present probes do decide: a restarted guest answers its server's segment with a RST, and the server then confirms the close. The numbers could come from two sources:

- The agent saves idle entries to its disk. Their numbers do not change, but a stale entry must not end a connection that has resumed.
- The shards list the VM's sessions, and the host probes each *server* with any numbers. An ACK has the exact ones, and the host discards a RST. A silent firewall still leaves the session.

Neither was tried, so the bug stays open.
