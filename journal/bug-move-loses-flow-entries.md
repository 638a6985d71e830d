# A move or a second attach lost flow entries

Model testers of the hosts, the limits and the API found four faults of the transfer. Without its entry, a closed connection keeps its session for 8,400 s.

| How it showed | Cause | Fix |
|---|---|---|
| With 700,000 connections, a move copied nothing | The export was one response, above the client's 64 MiB | Pages of 4,096 flows. Each renews the import's timeout and the source's release delay |
| A move to a host without room exited with 0 | A refused insert counted as a success | The import returns their number, and the command reports it |
| A second attach with 750,000 flows blocked the VM's connects for a minute | The old attachment's entries stayed for 60 s, and a share takes no more than remains free | An import erases the flow's entries of ended attachments |
| One of two equal moves reported that nothing was copied | The first `finish-import` erased the import | A finished import stays until its timeout |

## Rejected

- **The command releases each page on the source.** Of two moves to different hosts, the loser could then erase what the winner has yet to export.
  For the same reason an import erases nothing while three quarters of the table are free.
- **Refuse a move to a full host.** The hypervisor has moved the guest already.

## Limits

UDP entries are copied once before the new attachment starts. On one host, with over a third of the table, that copy fills the share until the second one has erased its first page.
An agent of 0.7.0 exports one page, and counts no refused insert.

## Tests

`FlowImporterTest` and `tests/e2e/test_flow_transfer.py`.
