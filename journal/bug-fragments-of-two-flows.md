# A reply held fragments of two tenants

A model tester of the clients sent 2,000-byte UDP replies from one server to two tenants behind one public address, with 1% loss.
About 200 datagrams in 70 s carried the other tenant's bytes.

**Cause.** The reassembler matched addresses, protocol and IP ID, kept incomplete packets for 5 s and verified nothing. Linux counts
IDs for each connected socket, so two flows use the same ones.

**Fix.** The transport checksum must be right. An incomplete packet expires once 64 fragments with its addresses have overtaken it, as
in Linux. A UDP reply without a checksum is joined only if one flow alone has its pair of addresses. A router splits whole replies
over the tunnel MTU, which that rule would then drop, so whoever splits a datagram adds a missing checksum.

The tester's run now delivers 205,690 datagrams, none with foreign bytes. Without checksums it delivers none at all, which is the cost.

**Rejected.** Dropping all fragmented UDP without a checksum would also break a lone IPsec tunnel. Requiring the first fragment
to arrive first contradicts RFC 4787 REQ-14.

**What remains.** A wrong fragment passes if it has the same ID, size and 16-bit sum, within that distance. Without a checksum, one also passes if it is of a flow
that has no session and showed no first fragment for 5 s. Outbound datagrams without a checksum are kept apart by VM and distance only.

Tests: `tests/e2e/test_fragments.py`, `ReassemblerTest`. The first version of the test read a UDP socket, whose kernel hid the leak
by dropping the wrong checksum. It reads a raw socket now.
