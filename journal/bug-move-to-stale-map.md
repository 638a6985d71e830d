# A host with a stale map did not announce a move to new slices

**Found by** a model tester of the hosts.

**Symptom.** A silent VM moved while etcd was down, just after `shard add`. Its replies from the new shard went to the old host for 25 s or more.

**Cause.** The host forgot an announcement once the slices of its current map had acknowledged it.

**Fix.** It keeps the acknowledgments, and announces to each slice that a later map adds. Without etcd, such a VM's replies still wait for the destination's map.

**Cost.** An added slice gets one announcement for each VM.

**Tests.** `AttachmentAnnouncerTest.AnnouncesToTheSlicesThatALaterMapAdds`.
