# B68: `search --keep` failed on the snapshot that was being served

**Found by** a model tester that checked recorded histories.

**How it showed.** Beside a quick expiry, `search --keep` exited with 3, "snapshot has expired", although the user had named none.

**Cause.** A commit that removes no file leaves the earlier snapshot unpinned, so expiry can take it while the nodes still serve it. The command asked only once which snapshot answers.

**Fix.** If the tag fails, the snapshot is gone and the request named no fixed one, the command waits until the head is served and asks again. After three tries it exits with 5.

**Twins.** `keep` without `--snapshot` met the same, and now exits with 5. It does not take the head instead, which nobody could have searched yet. The Python client cannot keep a snapshot.

**Cost.** The command waits for the indexer in that case.

**Test.** `test_search_keeps_the_next_snapshot_if_the_served_one_has_expired` in `tests/test_commands_beside_expiry.py`.
