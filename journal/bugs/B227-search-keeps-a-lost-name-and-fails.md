# B227: `search --keep` sets a lost name's tag and then fails (open)

**Found by** a model tester, in the fix of W201.

**How it shows.** After an alter, the command sets the tag and exits with 2. It writes no wrong rows, but never mentions `--release`.

**Cause.** `rehearse` assumes that a missing ref gets the present definition. A lost name now gets its own.

**Fix.** None has been tried.

**Test.** `test_a_search_that_fails_to_keep_a_lost_name_leaves_no_tag` is expected to fail.
