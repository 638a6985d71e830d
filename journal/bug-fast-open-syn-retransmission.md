# A closed Fast Open connection kept its session

**Found by** a model tester of the clients. 0.5.0 ended these sessions with the [keepalives that broke live connections](bug-keepalives-break-live-connections.md).

**Symptom.** With a round trip of 1.1 s, 14 of 20 cleanly closed Fast Open connections stayed `half_closed` for `timeouts.tcp_established`.

**Cause.** Linux retransmits a Fast Open SYN without its data. The shard and the host agent both took the retransmission's end as the end of the VM's data.
The SYN-ACK acknowledged the first SYN's data, so both rejected it, and ignored the FIN that followed it.

**Fix.** In both, a SYN with the sequence number of the connect in progress keeps the end of the data. It has no cost.

**Tests.** `FastOpenClosesAfterItsSynWasRetransmittedWithoutData`, in `TcpTrackerTest` and `ProbeResponderTest`. The tester's script now leaves 0 of 20 sessions.
