# A shard that was cut from etcd could not use a reconfigured peer

**Found by** a model tester of failover. One shard was cut from etcd, a second restarted with another `workers` value, and the third crashed. Eight of
twelve slices kept one copy and refused flows.

**Cause.** The worker that serves a slice on a peer follows from the peer's registration, which only the watch delivered. The link showed the restart, but
offers and acks went to a worker that did not serve the slice, or did not exist.

**Fix.** Once a second, a worker reads the registration of a peer whose link is down or shows a later incarnation. The read goes through another shard if necessary.
A worker count in the link's handshake was the alternative, but a worker that no longer exists makes no handshake.

The relay of a host's packets had the same mistake: it took the other shard's socket from the watch, and so lost the replies of every second slice. It now uses
the registrations that were read, and has that of each relay read once a second.

**Cost.** One read a second for each worker that has such a link, or one for each such peer while it is cut from etcd.

**Test.** `test_shard_cut_from_etcd_recruits_a_peer_with_another_worker_count`, with fewer workers and with more, and
`test_shard_cut_from_etcd_relays_through_peers_with_another_worker_count`.
