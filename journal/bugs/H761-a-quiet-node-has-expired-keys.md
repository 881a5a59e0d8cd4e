# H761: a quiet node has only expired keys when the catalog fails

**Found by** a model tester, in release 0.6.0.

**How it showed.** With vended keys, a node that has read no data file for one key's life cannot read any during an outage of the catalog.

**Cause.** The temporary keys that come with each load of the table are thrown away (`Grant::is_like`), and `Renewing` renews only on use.

It is open. `test_a_quiet_node_uses_the_latest_keys_that_it_was_vended` in `tests/test_open_outages.py` is expected to fail.
