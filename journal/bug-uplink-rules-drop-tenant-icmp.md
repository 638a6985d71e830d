# The uplink's rules dropped tenants' ICMP errors

**Found by** a model tester of the package.

**Symptom.** With `uplink.nft` on the shards, a VM's net and host unreachable errors never reached the server.

**Cause.** The rule that suppresses the machine's own errors is in the output chain, which a worker's raw socket also passes.

**Fix.** The rule matches only a local source address. A translated error has a public one.

**Test.** `test_uplink_rules_pass_icmp_errors_of_vms_but_not_of_the_shard`. It times out with the old rule.
