# Closed connections stayed in their tenant's cap

Only a host reports a close, 10 s later. Model testers of operations, devices and hosts found ways to lose the entry in between. The session then stayed for 8,400 s.

| Case | Cause | Fix |
|---|---|---|
| A detach, and an attach within a second | The next attachment exempted all sessions from the detach | It exempts no connection whose number has the move counter of an ended attachment |
| A detach without etcd | No shard learned of it, and the host discarded its entries | The command first has the host send a notice for each quiet connection, which takes 4 s |
| The VM's device is deleted | The agent detached the VM locally | It stays attached, so its notices go out |
| The same, while a server keeps sending | The host answered reachability queries | It answers none without a device |
| A RST just before a move, and an ACK that has crossed it | The import dropped the RST, and nothing started a probe | The merged entry is probed |

## Rejected

- **End every session that is older than the detach.** A worker that learns of the detach late would end the next attachment's sessions. Only a connection's number names its attachment,
  so UDP sessions still outlast a quick attach, until their own timeout.
- **The detach waits for its second.** It slows every detach, and a late worker still misses it.
- **A missing device or a new boot ends the connections.** The guest may have migrated, or been restored from disk.

## What stays open

- A worker that gets a detach and the next attach as one change does not see the detach. A lost watch can cause that. The VM's record would have to keep the counter of its last detach.
  A model tester cut one shard from etcd for a second, and 18 of 60 closed connections kept their sessions. `OpenCloseIssuesTest.ShardThatMissesADetachEndsItsConnections` is expected to fail.
- After a host's reboot nobody has the sequence numbers of its idle connections. A probe with wrong numbers draws a RST from a NAT in a live VM ([socket probes](socket-probes.md)),
  and the server still has its socket, so such a probe does not tell a restarted guest from a restored one. `vm detach` does.
  That does not show that no fix exists: [two ways to get the numbers](strictness-since-0.7.0.md#a-hosts-reboot) have not been tried.
- A RST that the guest sends while a move replaces its device reaches no host. That connection is half-open, and ends at the server's next segment. `OpenCloseIssuesTest.ConnectionEndsWhoseResetAMoveLoses` is expected to fail.

## Tests

`DetachTest.AttachAtOnceSavesNoEarlierConnection`, `DetachTest.RepliesKeepNoSessionOfAVmWithoutADevice`, `CloseRuleTest.ResetThatAnImportDoesNotRestoreStartsProbes` and `tests/e2e/test_flow_transfer.py`.
