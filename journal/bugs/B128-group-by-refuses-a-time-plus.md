# B128: small faults of groups and the clients

**Found by** a model tester, at bfd5146d.

**How it shows.** `group_by` refuses a time plus an interval, one cut reply of the store ends `mine --output`, and a `datetime` in `side_snapshots` raises `TypeError`.

**Causes and fixes.** A key without parentheses or a few operators was taken for a column's name, and `+` and `-` were missing from those (`test_a_key_may_be_a_time_plus_an_interval`).
`mine --output` did not retry its upload, and now does so by `--retries` (`test_a_lost_reply_of_the_store_does_not_end_the_command`).
Python turned only top-level times into text (`test_a_side_may_be_chosen_by_a_datetime`).

A wrong model gets 424. After a 400 the node tries a plain word and a plain picture, and blames the input only if the encoder takes one. That costs up to two calls for each refusal.
The case of `test_a_bad_reply_gives_a_clear_error` whose stand-in refused every input now refuses only the prompt, in a test of its own. Nobody else has checked that replacement.
