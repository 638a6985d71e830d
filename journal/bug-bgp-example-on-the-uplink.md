# The example for the BGP fabric carried no packet

**Found by** a model tester of the package, who followed the guide with the shipped files. `vm attach` timed out, and shards counted `datagram_from_uplink`.

**Cause.** `bird-shard.conf` peered on the uplink network of `shard.toml`, so the fabric sent hosts' datagrams to the uplink, where a shard drops them.
The local cluster has one interface, so its test of the example could not show that.

**Fix.** The example peers on the underlay, and the guide says that it must. Accepting tunnel datagrams from the uplink was rejected, because it would
expose the tunnel to the internet. The shard's unit also starts after BIRD now, and so stops before it, as the router's does.

**Test.** `apply_example_configuration()` in `test_bgp_fabric.py` requires the underlay's addresses in the example. No test runs the BGP fabric with two interfaces.
