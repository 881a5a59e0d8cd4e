# H20: one failed fetch of the process's own token shut the index for five minutes

**Found by** a model tester.

**How it showed.** With vended credentials for the table and its own for the index, a process whose token service failed for its first 10 s got 403 for five minutes.

**Cause.** Any failure was stored as "there are no own credentials" for five minutes, also at a later renewal.

**Fix.** A success is final. After a failure the vended credentials serve, and the own ones are asked for in the background after a quarter of the time that has passed, between 1 s and five minutes.

**Twins.** All three clouds share the code.

**Cost.** A process with no credentials of its own asks for them some 30 more times in its first 20 minutes.

**Tests.** `own_credentials_that_fail_at_first_are_used_soon_after_they_come` in `crates/lake/src/storage/clouds/own_or_vended.rs`.
