# H90: a REST catalog's new keys were used only after five minutes

**Found by** a model tester.

**How it showed.** The old key stayed valid for 30 s. Nothing was indexed for 269 s after it was revoked.

**Cause.** Two places kept a table's storage while all of the reply but its keys stayed the same: the REST backend and `TableStorages`.

**Fix.** Both compare the lasting keys too. Credentials with a token differ in every reply, so they are still left to renew themselves. An unchanged ETag hides new keys for at most 5 s, as in [S33](S33-masks.md).

**Cost.** A rotation makes new clients, which share the old connections. A token that is withdrawn before the time that it names is still used until then.

**Tests.** `test_the_new_keys_of_a_rest_catalog_are_used`.
