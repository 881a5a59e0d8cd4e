# B402: `since` said that an ancestor was none

**Found by** the histories under faults, in four of their first eight runs with `since`. No release has it.

**Cause.** Where expiry had taken snapshots between the two, the node asked whether `main` leads through both, and took anything but a yes for a no. That walk begins at the head. So it failed if later snapshots had expired which no indexer had recorded yet, or if the answering snapshot was not on `main`. The client got a `bad_request`, also on a later page, and a follower would have stopped.

**Fix.** The walk begins at the answering snapshot. If it ends at a gap, the refusal is `index_behind` while an indexer may still close that, and otherwise `snapshot_expired`, as for `at_least`. A later page does not ask again, and a version remembers the ancestors that it has been shown.

**Twins.** The other user of the walk from the head is a short cut of `at_least`, which goes the long way after anything but a yes.

**Tests.** `test_since_knows_an_ancestor_whatever_has_become_of_the_later_history` and `test_since_says_so_if_nothing_shows_the_history_between`.
