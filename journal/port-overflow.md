# Ports outside the home slice

## Problem

The hash leaves out the ports, so one VM's connections to one server share one slice. With 76% of all ports in use, 40 VMs
that connected to one server filled a slice while others had 15% free, and other tenants failed 8,000 to 57,000 connects.
Five tenants that each took their share of one slice in turn left a sixth 0 of 10 connects.

A reset had the opposite fault. The slice reused its ports after 15 s, because waiting longer would have refused its new flows.
Idle flows that had not noticed the reset then shared ports with new ones, and replies reached another tenant.

## Options

A model counted ports only: 16 slices of 64,512 ports, 256 buckets each, the fair-share rule, and 6,000 ordinary flows a
second with Zipf-distributed tenants, VMs and servers. Commit 62fd29e adds it and 6538028 removes it. Each cell is the range of refused
flows over three seeds, for the other tenants and for the flood.

| | 40 VMs open 300,000, 76% in use | One VM opens 300,000, 50% in use | Five tenants open 30,000 each on one home, 76% in use |
|---|---|---|---|
| Home only, as in 0.3.0 | 0 to 991; 97,000 to 168,000 | 0; 271,000 to 272,000 | 3,523 to 5,076; 130,000 to 136,000 |
| One fixed second choice | 0 to 6; 86,000 to 99,000 | 0; 241,000 to 242,000 | 0 to 53; 63,000 to 66,000 |
| Buckets move by free ports | 256 to 964; 77,000 to 78,000 | 0; 77,000 to 89,000 | 0; 0 |
| **Any slice** | 0; 78,000 to 79,000 | 0; 0 | 0; 0 |

In the first column the cluster itself runs out, so about 78,000 refusals of the flood are right.

**Moving buckets** needs no new lookup rule. The model moved the busy buckets of nearly full slices once a
second, with no delay for etcd or the hosts, which flatters it. It wrote up to 25 maps in 25 s. At 76% nearly every bucket gained
previous holders, up to the limit of 8, which would also block adds and drains. One VM's bucket stopped moving at that limit.
A slice still fills between two maps, and no map can be written while etcd is down. A better controller would move fewer
buckets, but would have the last three faults too.

**Further choices for each bucket**, visited like previous holders, need little state. But every new flow of such a bucket
visits each choice, with a barrier on each, and depends on all of them. A route holds 8 slices, and one VM at 76% needs about 22
slices of one address. This was rejected by that reasoning; only the single second choice was modelled.

## Choice: a referral for each flow

The home logs which slice has the flow. The entry takes the place of a session in the lookup, the summaries and the release of
buckets, so their rules and counterexamples apply unchanged. A packet visits one more slice, however many the tenant uses. A slice
with enough ports sends no message, and pays a few tests of empty tables for each new flow.

The difficulty is removing a referral while a packet that may create its session is in flight. Each of these has a mutation in
`tests/mutations/mutations.toml`:

- **The id is a fencing token.** The target logs the highest id that it has revoked for each referrer, and the home removes a
  referral only after that commit. Numbering packets instead of referrals fails on paper: two packets of one flow keep outdating
  each other's answers.
- **An inherited referral creates nothing.** A deposed owner's uncommitted referral may be on one replica only. Reverting it would
  need an undo log. If only its author can use it to create a session, the difference is harmless.
- **A reset loses the referrals, but not their sessions.** Each session names its referrer, in two bytes that `router_hint` did not
  need. Listing sessions by bucket instead would have given a previous holder referrals to the home's own sessions, and delayed its drain.
  The price is that a reset slice admits nothing until every other slice has answered. The answers also restore its version floor.
- **A drain ends when the slice holds no bucket**, and referred sessions are in other buckets. A target therefore keeps one bucket
  until they have ended, and a slice that is the home of none accepts no referral.

The target does not report a session's end, because it would have to store the referral's id. The home asks instead, at up
to 12,800 referrals a second, or as fast as needed to finish a pass in 10 s.

The home chooses by reported free ports, because trying 255 slices in turn would cost two commits each. It starts asking when less
than 1/6 of its ports are unrestricted, before the first tenant is refused at 1/9, so that its first choice avoids dead slices.

## The closure

A reset slice is closed for the longest idle timeout. A lost UDP flow whose server keeps sending never becomes idle, so each port
that gets such packets is withheld separately. Extending the whole closure would let any scanner keep a slice closed for ever.

The allocator counts withheld ports as free. A seed found a VM that was refused while its slice had a whole free address, because every draw was on its
preferred address, whose remaining ports were withheld. After 16 such draws the search now moves on to the other addresses.

If every active slice is closed, all reopen. The slice that notices names the others' reset epochs in its reports. A flag that
said "reopened after a total loss" would also have excused the next single reset, when other slices do have ports.

## Two limits that stay

- **A forced removal of a home** leaves its referred sessions without a referral. Their targets now
  [report them to the new homes](bug-forced-removal-resets-referred-flows.md). A flow that gets there before the report gets a RST.
- **A reset slice waits for every other slice**, so after the loss of several slices it admits nothing until the last one is reset. It does not need the
  failed shards. Admitting sooner would give a referred flow a second endpoint or a RST, if its target is only paused.

Both need the loss of both replicas or `--force`, which the promises exclude. `OverflowTest` has a scenario for each.

## Measured

`shardnat load --tier strict`, each with 76% of all ports in use and a crash during the flood. The runs marked "busy" shared their
machine with a load average near 100, so they are invalid for timing.

| Workload | Machine | Result |
|---|---|---|
| `port-overflow.toml` | Quiet | Every bound met |
| | Busy | No other tenant's connect failed and no flow broke. 78,700 packets were refused for ports. False takeovers lost 0.7% of first packets, which failed that bound |
| `port-overflow-one-vm.toml` | Quiet | No refusal and no failed bound, but invalid: the generator was 26 ms late |
| | Busy | The home never got a new buddy after the crash, and the VM stopped at 200,000 connections |
| | Busy, after the fix below | All 300,000 connected, and no bound failed. Admission resumed after 0.49 s |

The failed run had a home with 186,000 referrals, whose snapshot took over a second. An owner without a buddy rewrote its record every
second, and each rewrite made the learner discard the snapshot. Any large slice could have met that; `SlowSnapshotTest` now covers it.
Referrals still lengthen a home's snapshot about as much as sessions do.

The cost for a flow that finds a port at home was not benchmarked. `OverflowTest.FlowsThatFindAPortAtHomeCauseNoMessage` shows that it sends nothing.
