# One datagram became 1,530 sends

A model tester of tenant isolation sent 50,000 fragments of 68 bytes a second, with 40 bytes of IP options in each datagram's first.
Shard after shard stalled and was taken over.

**Cause.** A reassembled packet leaves in fragments no larger than the sender's. Each of them kept the first one's header size, with the
options overwritten, which left 8 bytes for data instead of 48. The tenant's rate counts packets that come in.

**Fix.** Later fragments carry only the options that RFC 791 copies. A packet with a fragment whose header is too short for those is
dropped as `fragment_invalid`, since that would amplify in the same way. The tester's run has no takeover and no loss, where it had 9
takeovers.

**Rejected.** Larger fragments than the sender's could exceed the path MTU that it has discovered.

Test: `RefragmentationTest`. If later fragments keep the first one's header and none is dropped, its three cases fail: 200 fragments leave as up to 1,195.
