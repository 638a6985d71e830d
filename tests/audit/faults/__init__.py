"""Random faults and planned changes on a local cluster.

Each episode starts once the cluster is healthy. The checker permits each action one effect, until
3 s after its injection and after its repair:

- None: planned changes, a key rotation, an etcd member's failure, a shard's cut from etcd, and the
  crash of a drained or evacuated shard.
- Refused new flows and lost first packets: a crashed, killed or paused shard, also during a planned
  change or right after its partner. On the BGP fabric, a machine's crash may lose other packets.
- Refused new flows while it lasts: a shard's cut from all other shards.
- Lost packets, but no stall over 3 s: faults of routers and links, and a shard that fails with a
  router, an etcd member or its briefly paused predecessor.
- Stalls while it lasts, and TCP's backoff afterwards: a crashed host or border router, a shard's
  failure with its partner paused or etcd's data lost, and overlapping partitions and pauses.
- The same, and the end of their flows: the crash of both replicas, and a VM's detach, which must
  end them within 3 s.
"""
