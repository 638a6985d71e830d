# One host's token opened all hosts, and a host chose its own address

**Found by** a model trial of release 0.3.0, and a model review of the host agent.

**Symptom.** With the admin token from one host, VMs could be listed, attached and detached on any other. A host that reported a false `listen` address
directed its VMs' deliveries there, and shards then blocked that address for all tenants.

**Cause.** `operator.toml` had one token for all hosts, and attachments named whatever `/v1/underlay` returned.

**Fix.** A `[[nodes]]` entry has a `token_file`, and the guide creates one for each host. An attachment names only the address of the entry's `admin`, or its
`tunnel_address`. An agent behind a Unix socket runs on the operator's machine, and is believed unless its entry has that key.

**Cost.** Hosts with a separate admin network need `tunnel_address`. An existing deployment keeps its shared token until the operator replaces it, because
refusing it would disable every command in the middle of an upgrade.

**Tests.** `tests/e2e/test_host_trust.py`.
