# B48: `keep` failed when a REST catalog answered 409

**Found by** a model tester.

**How it showed.** Beside busy writers, `keep` and `keep --release` exited with "the commit conflicts with another".

**Cause.** On other catalogs lakepin applies a commit itself, and repeats it after a lost race. A REST server may leave that to its client, and these two commands tried once.

**Fix.** Both try up to six times, like the other commands, and read the table between two tries. So a commit whose reply was lost counts as made, and a name that another has taken meanwhile is refused as such.

**Test.** `test_keep_repeats_a_commit_that_has_lost_a_race_on_rest` in `tests/catalogs/test_writers.py`.
