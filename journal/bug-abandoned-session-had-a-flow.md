# An owner ended a session that its buddy had used

**Found by** a run with 64 shards on an overloaded network. 2,355 repeated DNS queries changed their public port, 568 of them within the UDP timeout.
Each of the 568 had lost its first query, and no TCP connection changed its port.

**Cause.** An owner deleted a new session whose commit came too late for every waiting packet. But that commit also lets the buddy translate, and its notice
can pass a Delete that is lost or queued. The VM repeats a query 100 ms after the first has timed out, so the buddy sent that one through a session that then ended. A SYN always needs the owner.

My first guess was the host's close notice. It cannot be, because a repeated message ID gets none.

**Fix.** Only a TCP session is abandoned. Any other stays until its idle timeout, like that of a datagram which the internet has lost.
Expiring it at once with the buddy's report of activity would free it sooner, but needs a second way into the expiry's states.

**Not shown.** The scenario reproduces the mechanism, and the large run was not repeated. Its other 1,787 changes came after more than the UDP timeout, and may also be expiries of flows whose queries were all lost.

**Test.** `BuddyTranslationTest.LateCommitEndsNoSessionThatTheBuddyHasUsed`.
