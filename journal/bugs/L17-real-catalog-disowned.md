# L17: the real catalog was disowned for good

**Found by** a model tester, at release 0.3.0.

**How it showed.** At a move of the catalog, an indexer that had yet to be restarted took the new catalog for a clone. So did one whose catalog showed a mark 2 s late, and it undid a confirmed `index alter`. Every query then got 404.

**Cause.** One look at an earlier address decided, for ever, and the newcomer's state was thrown away.

**Fix.** No one is disowned. The writer parks the other state, clean-up spares its objects, and its tables go on answering from it. Its indexers take the index again once no planner has tended it for 10 s.
A table that turns out to have the mark gets the parked state.

**Twins.** [H13](H13-restores-and-log-damage.md), whose second restore is the same case. A mark that 0.3.0 disowned is accepted again once a known address sees it.

**Cost.** A clone no longer becomes unindexed by itself: it needs `index drop` before `index create`. For 30 days after a clone's last write, the original keeps that clone's objects, and its drop leaves the files.

**Test.** `test_an_indexer_at_the_old_address_only_delays_a_move` in `tests/changes/test_restores.py`, and the last two tests of `crates/version/tests/protocol/scenarios/addresses.rs`.
