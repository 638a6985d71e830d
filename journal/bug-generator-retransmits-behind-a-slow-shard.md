# The generator doubled the load of a slow shard

**Found by** tracing [the lost mappings of a run at full size](failed-bounds-at-full-size.md).

**Symptom.** Two shards on a slow machine had five slices each instead of four, so 113,000 packets/s were due to each. At 143 s one translated 211,000, and their machine received 782 Mbit/s instead of 305.
The endpoints received 250,000 packets/s more than before the fault, at the same rate of new flows. That count omits the gateway's copies, and only 1,024 packets were lost in that second. So the endpoints were repeating segments that arrived.

**Cause.** A sender's timeout was 200 ms plus its server's round trip, whatever the gateway's delay. That network already adds about 70 ms to a round trip. Above 200 ms every segment was sent twice, and acknowledged twice, which kept the machine slow.
Real TCP measures the handshake, so a new connection on a path of 300 ms starts with a timeout of 900 ms.

**Fix.** Each sender estimates its round trip by RFC 6298, with Linux's minimum of 200 ms for the margin. It takes no sample from a retransmitted segment, although Linux would with timestamps, so it still adapts more slowly than Linux.
Without a delay in the gateway, the timeout is as before for servers within 100 ms, which are 99% of them. Handshakes and UDP keep their fixed schedules.

**Cost.** An open flow takes 32 more bytes. Runs near saturation are easier than before, so compare them only with runs that have this generator.

**Test.** `DefectiveGatewayTest.SlowGatewayThatLosesNothingGetsNoMorePackets` delays each packet by 200 ms. The old senders raised the rate from 4,852 to 6,567 packets/s, and the new ones keep it within 1%.
