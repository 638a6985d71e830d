# Outbound fragments with IP ID 0 were lost

A model tester of the deployment saw one fragmented datagram in 32,768 vanish. A raw socket replaces an ID of 0, with another value in each fragment.

The allocator now skips 0, which leaves one replica 32,767 IDs. 70,000 of 70,000 datagrams arrive. Two tests had required all 65,536 IDs.
Test: `test_fragmented_requests_arrive_with_every_ip_id`.
