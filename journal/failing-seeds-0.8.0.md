# Seeds that fail at 3f1a268c

Of 20,000 new seeds, 1,250 in each billion from 0 to 15, 12 failed. None reported a reset, a double binding, a misdelivery or an exceeded cap. None has a scenario yet.

| Seeds | Violation | What is known |
|---|---|---|
| 47000990, 2047001012, 2047001073, 12047001022 | P1: a lost packet | Each is a SYN-ACK of which the VM got another, and the connection went on. Probably the host [withholds its copy](bug-replayed-handshake-ack.md), which the checker does not excuse |
| 8047000528, 11047000145, 11047000425, 11047000715 | P1: not healthy within the bound after a failure during a cut from the store | All have slow snapshots. Not traced |
| 47001061, 10047001236 | P6: a ping's first packet was lost | Not traced. [The excuse for first packets](bug-late-first-packets-are-not-counted.md) has just become narrower |
| 4047000861, 10047000282 | A takeover over 3.3 s after the last fault | Not traced |
