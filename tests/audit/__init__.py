"""An independent check of the promises with kernel sockets. See docs/testing.md.

Four tenants have a VM on each of two hosts. Slices have few ports and timeouts last seconds, so
ports are reused many times. Tenants 1 and 2 run TCP and UDP flows of many kinds from the same
addresses. Tenant 3 exceeds its session cap, and tenant 4 floods one server.

`pytest tests/audit` shows that each check can fail.

To audit separate machines, run the parts of `run`, which need no connection to each other, as
`PYTHONPATH=tests:tests/e2e python3 -m audit COMMAND DIRECTORY`:

1. Deploy a cluster with NODE_SETTINGS of plan.py, the eight VMs (numbered 1000 T + H), and a server
   with 203.0.113.10 to .57.
2. Put the same plan.json into a directory on every machine:
   {"seed": 1, "start_time": UNIX_SECONDS, "duration_s": 120, "clock_error_s": 0.05}.
   On a network below 1 Gbit/s, add "has_bursts": false.
3. Before the start time, start `server`, `client --tenant T --host H` in each VM, and
   `observer --state-dir /etc/shardnat` with SHARDNAT_BINARY set.
4. Inject faults, and describe each in a line of faults.jsonl (Action in records.py):
   ["Action", START_TIME, END_TIME, "power_loss", "shard-1", "loss"].
5. Collect all .jsonl files in one directory, and run `check`.
"""
