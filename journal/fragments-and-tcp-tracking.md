# Fragments and TCP tracking

Both decisions concern correctness, and the rejected options were reasoned through, not built.

## Fragments are reassembled

Only a first fragment has ports. Forwarding the others by remembering its ports avoids a copy, but a
packet can pass its home slice twice in a lookup, wait for a commit, or restart under a newer map, and
each pass would need its own state. State that outlives a packet is dangerous too: a server that reuses
an IP ID towards another port of the same public address would send a fragment to the wrong tenant.

A slice therefore reassembles, handles one packet, and fragments every output. The IP ID is assigned
once for the whole packet. The costs are allocations for each fragment, and that a crash loses
incomplete packets.

Replies were first charged to their remote address, and the largest account lost its oldest packet. A flood of
single fragments from forged addresses then displaced exactly the real packets, which had two. A first fragment that
matches a session now moves its packet to the tenant's account, and unmatched packets are discarded first.

## A RST needs an exact sequence number

Closing a live session breaks a connection 10 s later, whereas missing a close only holds a port. A
window test accepts RSTs that the VM ignores (RFC 5961), and a highest-seen counter can be moved by
one spoofed segment. The tracker advances only over contiguous data or acknowledgments, and accepts
two values: the sender's next sequence number and the peer's last acknowledgment.

Reopening a reset session on any later segment would keep each one with data in flight for two hours.
It takes segments from both sides.

A wrong guess: a SYN and SYN-ACK on an established session made the tracker forget its sequence
numbers, which seemed the safe reaction to tuple reuse. Simulator seed 6320 duplicated a handshake, and
the server's RST was then ignored. The tracker now learns from a SYN-ACK that matches the repeated SYN.

Another: following the latest acknowledgment instead of the highest, so that a spoofed one would heal.
In seed 10003 a resumed owner relayed duplicates of a tuple's previous connection. Its ACK made its RST
plausible, and the live connection was closed. Acknowledgments now only advance, and a segment counts
only if one of its two numbers is within 32 KiB of the tracked value or both are within 16 MiB.

Two more were found by reading. Stale segments reverted a RST, because that check preceded this test. And any
SYN-ACK after a repeated SYN erased the tracker. Ignoring an unmatched one would be wrong too, since it may answer
an earlier SYN, so the VM's next segment decides.

## One rule for copies of a SYN

Three predicates had grown from three simulator findings. Two asked whether a SYN is a copy: one compared 16 bits of its
sequence number and allowed 16 MiB of data after it, and the other accepted any number up to 1 MiB behind the acknowledged
data. The second took 1 in 4,096 new connections on a closed tuple for a copy, and missed the copies of longer connections,
so only the first remains.

The third, `HasTrackedSyn`, cannot be merged. It decides whether a SYN may skip the buddy's barrier, and a SYN that looks like a
copy may still start a new connection. So it is true only once the tracker has recorded that possibility.
