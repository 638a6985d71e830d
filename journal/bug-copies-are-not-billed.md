# A host could avoid the bill by marking its packets as copies

A model reviewer read that a shard bills no packet with the copy flag, which the untrusted host sets. Only an alert covered it.

## Fix

Each shard gives each host an allowance of unbilled copies: 192 MiB at most, which is twice the default rings of a host and a router, refilled by 10 kB/s and by 1% of the host's billed bytes.
The bytes of further copies are billed. Their packets are not counted, because the tables count only the bytes of copies. The packet path is unchanged.

| Rejected | Against it |
|---|---|
| Bill every copy that a host has made | Each failure of a router would bill tenants twice for what was in flight |
| Accept a copy only if this shard has billed its original | After a takeover the original went to another shard, and a lost one reached none |
| Accept copies only just after a fault | A shard cannot see the failure of a path between a host and a router |

The allowance starts full in each process. A host can still attribute its traffic to any VM that is attached to it.

`CopyAllowanceTest` covers both sides.

## Replies that a host drops

A model tester of devices deleted a VM's device, and its server's replies were still billed, although the manual said that no dropped packet is. The manual was corrected instead:
the gateway has carried those replies, and only the untrusted host could say that it dropped them.

## The test of replays

`test_replay_adds_nothing` allowed 10% of the delivered packets to go unbilled. A delivered packet is unbilled only if a copy has replaced it, so the test now allows the number of replayed copies, which was 2% of the packets.
