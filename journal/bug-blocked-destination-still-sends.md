# A newly blocked destination still reached the VM

**Found by** a model tester of the clients.

**Symptom.** After a reload that blocked a server, the VM's packets were dropped, but the server's were delivered and kept the session.

**Cause.** The fast path leaves both directions of such a session to the worker, which filtered only outbound packets.

**Fix.** The worker also drops TCP and UDP from a blocked address. ICMP is exempt: a router with a private address may send an error about
any flow, and path MTU discovery needs it.

**Test.** `test_reload_blocks_an_established_flow_and_unblocks_it`, whose server now sends too. It fails on 0.5.0.

The same tester saw replies lose two TTL without XDP. There the router's kernel forwards them to the router's device, which is a real hop.
The manual's "one hop" was never true of that path, and now says so.
