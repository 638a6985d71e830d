# Mutations that were no longer caught

**Found by** the first attempt to run `scripts/check-mutations` whole. CI only checks that each edit applies. Of 197 mutations, 187 ran in the time available: 172 were caught, 11 were not, and 4 did not build.
One that did not build ended the run, and is now reported like the others.

| Mutation | Why its test passed | Repair |
|---|---|---|
| `ack_without_barrier` | Acks leave in a poll, and the test ran none | It polls |
| `snapshot_counts_as_committed` | The snapshot was younger than a copy's margin, which stops the copy too | It waits beyond the margin |
| `read_resolves_cas` | The test held the first write, which is now a probe | It holds the first change |
| `notice_logs_no_send_time` | The late SYN reached the server, but its session had ended before the test counted | The SYN must not arrive |
| `link_adopts_an_old_nonce` | The check of incarnations stopped the datagrams too | A new test, whose incarnation falls |
| `minutes_beside_their_hour` | The ledger has the same rule | The mutation removes both |
| `no_relay_through_router`, `no_relay_copy`, `ack_past_gap` | Not traced | They name other tests, which catch them |
| `no_handoff_preparation`, `group_relays_without_a_barrier` | Not traced | None yet |

The four that did not build used functions that had been renamed, changed or deleted, and are caught again.

Ten have not run: `fast_path_ignores_number`, `ended_session_fills_cap`, `no_lease`, `copy_uses_young_session`, `worker_ignores_tag`, `syn_ack_sets_no_redirect`, `relay_needs_its_worker`,
`ended_process_gives_credits`, `billed_copies` and `dormant_session_fills_cap`. They edit headers, so each rebuilds most of the scenarios.
