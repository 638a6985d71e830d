# `vm move` signed whatever the source host listed

**Found by** a model developer, who read the command while fixing its rollback.

**Cause.** The move copies the tenant and address from the source host's list. `vm refresh` verified that attachment's signature, and the
move did not, so an untrusted host could obtain a valid attachment in another tenant.

**Fix.** The move verifies it too. A VM whose key has been pruned needs `vm attach`.

**Test.** `test_move_does_not_sign_an_attachment_that_a_host_has_made_up`.
