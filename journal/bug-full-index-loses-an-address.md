# A full session index lost a public address

**Found by** a model reviewer, by reading.

**Symptom.** On the BGP fabric, a replica that was created while the session table was nearly full could miss all replies to an address.

**Cause.** Addresses and sessions shared the index's buckets, and a failed insert of an address was ignored.

**Fix.** Addresses have 16,384 buckets of their own, in which consecutive addresses never collide. Evicting a session instead would
have made its replies look unsolicited.

**Cost.** 1 MiB for each shard.

**Test.** `SliceWriterTest.SessionsThatFillTheIndexDisplaceNoAddress`. With addresses in the sessions' buckets again, it finds 15 of 16,384.
