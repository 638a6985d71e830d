# The attached XDP program was not the running process's

**Found by** model testers of the package and of the deployment.

**Symptom.** Under the packaged unit, a rolling restart to `fast_path.xdp = false` passed `status --check` at each step and then stopped all traffic.
On the BGP fabric, a shard whose program was detached lost its flows, and `status` was healthy.

**Causes.**

1. The previous process's program took every tunnel datagram. The new process detached it only if it could read its name, which needs `CAP_SYS_ADMIN`.
2. A router told a shard of a slow or lossy path, but not of one that was down. So a shard with working control links and no data path counted as healthy, and became owner.
3. `xdp` was reported from the configuration, and nothing looked at the interface after the start.

**Fix.** A shard without XDP detaches the program unless it is known to be another one. A path that is down counts as unhealthy, so the shard hands over and
`status` lists `shard_not_ready`. Shards and routers compare the attached program's id every 200 ms, and attach theirs again if there is none. Another program is reported and left in place, because two
processes could replace each other's without end. On the BGP fabric the shard then hands over.

A tester of the operator's tools then found that a router without XDP never detached its earlier program, which forwarded along outdated routes for 10 s. It now does.

No interface of the kernel tells a process without `CAP_SYS_ADMIN` whose program is attached, and 0.5.0 has left no record of its own.

**Cost.** With `fast_path.xdp = false` and without that capability, a start also removes a foreign program, as a start with XDP always did. One that is attached through a BPF link stays.

**Test.** `test_xdp_attachment.py` and `RouterTest.ShardThatAnswersNoProbeLearnsThatItsPathIsUnhealthy`.
