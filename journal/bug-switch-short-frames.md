# The local switch dropped short frames

A model tester of the clients got no reply to pings of 1,473 to 1,475 bytes. The local cluster's switch required 38 bytes, for
the ports, and a veth does not pad a last fragment of 1 to 3 bytes.

The switch now copies as many bytes as the frame has. Test: `test_last_fragment_of_one_to_three_bytes_arrives`.
