# One lost fragment spoiled all later replies

A model tester of the clients sent 1,452-byte replies with Don't Fragment and IP ID 0 over the BGP fabric. After one lost tunnel
datagram, none of the next 1,000 arrived. The shard split each with ID 0, so the VM joined every first fragment to the previous last one.

A reply that a shard splits now gets a new ID, and all 1,000 arrive. The cost is that the VM does not see the server's ID.
Test: `test_replies_with_ip_id_zero_are_fragmented_with_distinct_ids`.
