# B128: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `group_by` refuses a time plus an interval, one cut reply of the store ends `mine --output`, and a `datetime` in `side_snapshots` raises `TypeError`.

**Test.** No test is expected to fail for this yet.

**Fixed so far.** A wrong model gets 424. After a 400 the node tries a plain word and a plain picture, and blames the input only if the encoder takes one. That costs up to two calls for each refusal.
The case of `test_a_bad_reply_gives_a_clear_error` whose stand-in refused every input now refuses only the prompt, in a test of its own. Nobody else has checked that replacement.
