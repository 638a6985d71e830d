# The audit log lacked lines

**Found by** model testers of the API, of the operator's procedures and of the environment.

**Symptom.** A valid token's requests for `/metrics`, for an unknown operation or with an oversize body left no line. After a full disk, the next entry followed a partial one on the same line.
By the code, a power loss could keep a write in etcd and lose its line.

**Cause.** The entry was written by the function that calls a route. A short write stayed in the file, and nothing flushed it.

**Fix.** The entry is written where the token is authenticated, for any response. The listener reports the bodies that it refuses, on a handler's thread, because its own must not wait for a disk.
An append holds a file lock, truncates its own short write, and starts a new line if the file lacks its last newline. It then flushes outside the lock.

`/metrics` still answers when its line cannot be written, because that is how monitoring learns of the failure.

**Rejected.** Flushing only the lines of writes: two rules, and a read of another tenant's data is worth a record too.

**Cost.** One `fdatasync` for each read and two for each write, not measured. Each scrape adds a line. No test cuts the power.

**Test.** `test_audit_log_has_responses_outside_the_operations` and `test_audit_log_joins_no_entry_to_a_partial_line`.

## HTTP

The same tester saw that an HTTP/1.0 client's keep-alive was honored but not confirmed, so that the client waited for the close, and that a target in absolute form gave 404.
The response now has the request's version if the connection stays open, and the target's authority replaces the `Host` header. Test: `test_absolute_target_and_keep_alive_of_http_1_0`.
