# The manual's structure

**Problem.** The manual had 26,900 words. An earlier attempt to shorten it had removed subjects and examples and kept the facts, so much of it was the code's conditions
in prose, such as a router's ranking with its tie-breaks. A newcomer could not read those sentences, and each fix in the code made one of them false.

**Decision.** A page says what an operator observes or must do, in whole sentences. Everything else stands once, beside the code that it describes:

| What | Where |
|---|---|
| Thresholds and tie-breaks | Named constants, and the comment of the class |
| Definitions of the load test's metrics | `load/workload/metric.h` |
| The workload format | `deploy/examples/workload.toml`. A test validates it and compares its keys and actions with the parser's. The former page had no such test |
| The audit's checks and permitted effects | The docstrings of `tests/audit` |
| The nodes' admin requests, the tunnel's fields and etcd's keys | `src/admin/handlers/handlers.h`, `src/tunnel/format.h` and `src/store/keys.h` |
| Options of commands, and fields of the API | `--help` and the OpenAPI file |
| Measured figures | `docs/performance.md`, and `docs/capacity.md` for runs on several machines |

About 2,300 of the words that left the manual were moved in this way, and not deleted.

**Not chosen.** Eleven long pages, with a single one for all reference. The tests compare each reference page's table with the code, so configuration, metrics, drop reasons and commands keep a page each.
