# Replicating sequence numbers and idle times

[Keepalives](connection-probes.md) have since replaced the 5 ms deadline and its tie to the router's replay. The fast path's packets are checkpointed only when the session's timer fires, and the pause for a slow buddy is gone. [session-expiry.md](session-expiry.md) has the rest.

## Problem

The log carried only a session's state flags. That caused three wrong answers after a change of owner:

1. The new owner could not verify a server's RST on an idle connection. The session kept its port and
   quota for 7,440 s, and a drain after a crash timed out.
2. It trusted any RST of the VM, also a replayed one of the tuple's previous connection. Five special
   rules, each from a simulator seed, covered most such cases.
3. Every change of owner restarted every idle timer, so a dead session never expired if owners changed
   more often than its timeout.

## Sequence numbers

Only the chosen option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Log them with each change of state | Data moves them without any change of state. |
| Log them once a session has been idle for 1 s | Flows that were active in the last second before a crash still leak, and one is enough to block a drain. |
| Accept a RST in a window after the last known number | The VM silently ignores most of those, so a stale RST would end a live connection. |
| Probe the VM after an unverified RST | The gateway would inject segments into tenants' connections. |
| **Checkpoints, tied to the router's replay (chosen)** | |

A packet sets its session's bit in a bitmap. Every 5 ms the owner logs the trackers and idle times of the
marked sessions, 34 to a record. It delays its acknowledgment to the router until then, as it already did
for waiting first packets. So a packet is either in the buddy's table or replayed to it, and a RST still
needs the exact number. A handoff holds new packets and logs the remaining checkpoints first.

The rate is limited to 54,400 checkpoints a second per slice, over twice a slice's packet rate at peak.
Above that the bitmap is served round-robin and more packets share a checkpoint. A crash then leaves some
trackers stale, which can only keep a session too long. The costs are up to 5 ms more duplicates in a
replay, and 73 instead of 41 bytes per session in a snapshot.

The reused-tuple mark, its lookup flag and the guesses about inherited FINs were deleted. One rule replaces
them: once the previous lease is over, a VM's segment that does not fit an inherited tracker restarts it.

## Idle times

Checkpoints make a handoff exact. A takeover cannot be: the failed owner may have translated one more packet of
any session, until its lease ended. So every takeover must extend every session, unless a packet waits for the
buddy, which established flows must not do.

The way out is to make only those packets wait that almost never occur. A session whose timeout has passed
since its last *known* packet, and which remains only because of a takeover, is logged as **overdue**. Later
takeovers do not extend it, and a packet on it waits as a SYN-ACK does ([handshake-and-takeover.md](handshake-and-takeover.md)).
A live flow is overdue only if its last packet was lost from both the log and the replay.
A dead session now ends within two timeouts and one lease, however often owners change. The exception is a
takeover by a buddy that lagged by over 300 ms, which still restarts all timers.

This departs from the starting design, in which timers always restart and no established session waits.

## What failed

- **Skipping the checkpoint of a UDP packet in the same 100 ms tick as the previous one.** The replicas' ticks have
  different phases, so after a handoff 4 of 1,200 seeds expired a flow up to 100 ms early.
  Skipping it only in the tick of the Create did the same (seed 5000000515), so the buddy now dates that packet one tick later.
- **No backpressure.** With a buddy of low bandwidth, checkpoints displaced new flows. Now one batch is in flight at a
  time, and a backlog waits four commit delays between batches.
- **A handoff that now nearly always has records to flush** exposed an older delay. If the next owner crashed meanwhile,
  routers started their timeout only after the old owner's had ended. The old owner now announces its backup route at once.
- **That pause after a buddy's outage.** The outage counted as a commit delay, so checkpoints stopped for three times its
  length. A cap of 100 ms let a slow buddy admit only 8,676 flows in a scenario that requires 10,000, and leaving out
  the time without a buddy gave 9,430. The pause now follows the smaller of the last two delays, up to 1 s.
- **A second copy of a SYN** reopened its closed session or reverted a FIN, and the session then stayed for 7,440 s. The first fix
  covered only inherited sessions, but a paused owner also relays its copy to the owner that created the session. Any
  session past its handshake now drops a SYN with its initial sequence number for 2 s. Dropping is safe, because a new
  connection with that number retransmits.
