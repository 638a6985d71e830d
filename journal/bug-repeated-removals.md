# A repeated removal undid another client's change

**Found by** a model tester of the API.

**Symptoms.** A repeated `address release` took the address from its next tenant. A repeated removal of an allow rule removed a later deny rule.

**Cause.** Neither request said what it meant to remove. The command named no tenant, and a rule's id was reused for the other action.

**Fix.** An id now keeps its action. `address release` takes `--tenant`, and refuses to run without it if the address's history has another
tenant. Always requiring it would break scripts in which no repetition can do harm.

**Cost.** A match that has had both actions uses two of the 65,536 ids.

**Tests.** `test_repeated_removals.py`, `RuleChangesTest.OneMatchHasOneRecordForEachAction`.
