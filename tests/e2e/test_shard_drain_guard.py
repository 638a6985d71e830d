"""`shard drain` leaves a shared address that takes new flows."""


def test_shard_with_the_last_shared_address_is_not_drained(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, addresses_per_shard=1)
    addresses = {row["native_shard"]: row["prefix"].removesuffix("/32")
                 for row in cluster.get_status()["slices"]}
    for shard in ("shard-0", "shard-1"):
        cluster.run("address", "drain", addresses[shard])
    refusal = cluster.run("shard", "drain", "shard-2", check=False)
    assert refusal.returncode == 1 and "last shared addresses" in refusal.stderr
    cluster.run("address", "undrain", addresses["shard-0"])
    cluster.run("shard", "drain", "shard-2")
