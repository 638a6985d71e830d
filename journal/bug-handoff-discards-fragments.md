# A planned handoff discarded incomplete fragmented packets

**Found by** comparing the manual's limits with P3, which says that a handoff loses no packet.

**Cause.** The first fragment stayed in the old owner's reassembler, and the next went to the new owner.

**Wrong guess.** The old owner seemed to lack the fragments' original form. The reassembler keeps it.

**Fix.** An owner that stops gives those fragments to its worker, which relays them like its other waiting packets. They keep their age: a paused owner could otherwise complete a packet
seconds after its last fragment had arrived.

**Limits.** So a fragment that is older than `failover.max_packet_age` stays behind. So do all but the newest 256 in each direction, because they precede the held packets, and anyone can send fragments.

**Tests.** `FragmentHandoffTest.*`.

## A map change

A model tester then lost 12 of 2,500 datagrams whose fragments were 100 ms apart during a drain: the host sent the second to the new home. The host now remembers the slice of
each recent first fragment, in a table of 1,021 entries (`DrainKeepsAnIncompleteFragmentedPacket`). A fragment that precedes its packet's first, or whose entry was overwritten,
still goes to the current home.

The same tester read that a handoff forgot a fragment's ambiguity. Such a packet is no longer passed on unless it has a checksum (`HandoffOmitsAPacketThatMayBeOfSeveralFlows`).

## A crash

This is open: `CrashKeepsAnIncompleteFragmentedPacket` is an expected failure. In the simulator, in both directions, with and without other traffic, the packet survived a crash 10 ms
after its first fragment, and none of 20, 110, 310 or 610 ms after it. By then the owner has confirmed the fragment to its router, and has the only copy.

Two fixes were considered and not built. Confirmations cover whole rounds, so withholding one would let anyone's lone fragment make a router keep all later packets. Logging fragments
would let anyone send bytes into the log on which admission waits.
