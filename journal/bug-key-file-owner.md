# `key add` gave the key file to root

**Found by** a model tester of the package. Step 1 of the key rotation, run as root on a machine that also runs the API, made every
`PUT /v1/vms/{id}` fail with "Permission denied".

**Cause.** `os::WriteFileAtomically()` renames a new file over the old one, and the new file belonged to its writer.

**Fix.** A file that root replaces keeps its owner and group. That covers `key prune` and `key derive` too. In a world-writable directory it
does not, because any user could create `/tmp/host.key` in advance to receive the secret. Writing in place would keep the owner, but a crash would lose the key.

**Test.** `WriteFileAtomicallyTest.FileThatRootReplacesKeepsItsOwner`.
