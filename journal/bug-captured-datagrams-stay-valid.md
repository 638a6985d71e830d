# The last captured datagrams of a silent VM stayed valid

**Found by** a model review of the [input checks](routed-input-checks.md).

**Symptom.** The fast path translated a captured datagram at any later time, if its VM had sent nothing since.

**Cause.** It compared the send time only with the attachment's latest.

**Fix.** It also counts the time since that latest send time first arrived, as the worker does.

**Cost.** A VM's entry has two cache lines instead of one: 16 MiB more at the default capacity. The effect on speed was not measured.

**Test.** `DataPathTest.CapturedPacketOfASessionGoesStaleAlsoIfItsVmIsSilent`.

## Open: a receiver that has not heard from the sender

Its first datagram carries nothing that the receiver has chosen, and the clocks are unrelated, so a captured one and a fresh one look the same. A fix needs
synchronized clocks, or a handshake between each attachment and worker that delays first packets and every failover.

Take two runs in which the worker has received nothing from the VM. In one, the host sends a datagram now. In the other, the host's clock is a minute ahead,
and the same bytes were captured a minute ago. The worker's inputs are identical, so any rule accepts both or drops both. It needs another input, and each has a worse fault:

| Input, not built | Fault |
|---|---|
| The shard's calendar | A step of one shard's calendar drops the packets of every VM that fails over to it. A lagging agent of 0.5.0 cannot be corrected at all |
| The same with a generous bound, such as ten minutes | It only narrows the window, and the test's datagram is one minute old. A shard that boots with a wrong date still has the fault above |
| A challenge to the host | The packet waits for a round trip, and is lost if the shard is cut from that host. The fast path must also translate while its process is paused. A starting agent would drop the deliveries that waited for it |
| The host's clock in etcd | A clock that is set back without its file would need etcd to recover, and no packet may depend on etcd. A signed attachment has no record |
| The host's clock in the slice's log | It covers only VMs with sessions, so a captured first packet would still open one |

A host keeps the shards' clocks in its pinned tables, so a restarted agent is not affected. A host that has lost its tables is.

`DataPathTest.CapturedPacketIsStaleAtAWorkerThatHasNotHeardFromItsVm` is expected to fail.
