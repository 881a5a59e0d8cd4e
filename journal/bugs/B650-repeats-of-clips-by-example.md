# B650: exported clips by example could not be repeated after a merge

**Found by** a model tester, in release 0.6.0.

**How it showed.** Of 80 repeats, 10 were refused with "leave out `count` and `max_distance`", although the user had given neither.

**Cause.** Where a repeat's approximate search has other hits, both clients looked for the file's hits within a `max_distance`, which clips do not take.

**Fix.** They now send the file's first rows as `clips.among`, and the node scores just those clips. `exact` would not do: it is refused beyond 2,000,000 rows, and gives a group's best clip where the file may hold another.

**Cost.** One more field in the request.

**Test.** `test_b650_a_repeat_finds_clips_that_the_search_no_longer_gives`.
