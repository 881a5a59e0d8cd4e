# B502: `--since main --follow` could not start on a busy table

**Found by** [a model tester](../checking-release-0.6.md), at 0924171f, before `since` was released.

**How it showed.** Beside a writer that committed without pause, the manual's example ended with `index_behind` in six tries of six.

**Cause.** `main` was sent as a `ref`, which stands for the present head and is refused until that is indexed. Each retry met a newer head.

**Fix.** A follower of `main` first asks which snapshot answers a plain query, and starts from that. So it may also give rows from the seconds before it started.

**Twins.** Python's `follow` had the same fault. An id or a time names one snapshot, so a retry does succeed there.

**Test.** `test_both_clients_follow_main_from_a_head_that_is_not_indexed_yet` in `tests/test_since.py`.
