# B227: `search --keep` set a lost name's tag and then failed

**Found by** a model tester, in the first fix of W201.

**How it showed.** After an alter, the command set the tag and exited with 2. It wrote no wrong rows, but never mentioned `--release`.

**Cause.** It assumed that a missing tag would get the present definition, and that any other was served.

**Fix.** `require_keepable` now says whether the name is served. It refuses a lost name with another definition before any tag is set, and names both remedies.

**Twin.** An engine's tag that is not kept yet is rehearsed by its snapshot's id, since it cannot be searched by name.

**Tests.** `test_a_search_that_fails_to_keep_a_lost_name_leaves_no_tag` and `test_a_search_keeps_it_if_it_is_on_the_snapshot_that_was_read`.
