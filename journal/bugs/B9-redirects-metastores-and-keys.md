# B9: redirects, a silent metastore, expired keys and slow discovery

**Found by** two model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind a 301 or 302, `keep --release` reported a release that it had not made, and the indexer stopped in silence | The client turned the POST into a GET, whose 200 passed for success | A request that changes something follows only 307 and 308. The indexer logs why a version waits | `test_a_redirected_commit_succeeds_only_if_it_is_made` |
| A paused first metastore hid the second | Each connection went to the first that accepted it | The pool turns to the next server when a call fails, and stays there | `test_a_silent_metastore_does_not_hide_the_next` |
| A node's first read of a table used vended keys that had expired | A value was never renewed within a second of being taken into use | The first value is renewed when it has expired | `a_first_value_that_has_expired_is_never_used` in `crates/lake/src/renewing.rs` |
| A new index among 2,000 tables waited two minutes | Markers were read in turn, 16 at a time | Their folders are listed, and new markers are read first | `new_markers_among_many_tables_are_read_first` in `crates/lake/tests/lake/rest.rs` |

**Twins.** Glue's client followed redirects too, and took any 200 for success. It now follows the same rule, and wants a JSON object.

**Cost.** The first call after a metastore goes silent takes up to 10 s longer. With over 64 unindexed tables, each look for indexes lists up to four folders.
