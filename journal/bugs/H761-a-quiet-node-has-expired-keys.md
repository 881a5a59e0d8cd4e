# H761: a quiet node had only expired keys when the catalog failed

**Found by** a model tester, in release 0.6.0.

**How it showed.** With vended keys, a node that had read no data file for one key's life could not read any during an outage of the catalog.

**Cause.** The temporary keys that come with each load of the table were thrown away, and the first ones were renewed only on use.

**Fix.** Each load hands its keys to the clients that use its grant. They still renew by themselves if no load comes. That also fixes [H922](H922-a-name-kept-its-former-tables-keys.md).

**Test.** `test_a_quiet_node_uses_the_latest_keys_that_it_was_vended` in `tests/test_vended_keys.py`.
