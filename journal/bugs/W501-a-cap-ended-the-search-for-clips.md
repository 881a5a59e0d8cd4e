# W501: a cap ended the search for clips, at a recall of 0.5

**Found by** a model that tested the promises. No release had it.

**How it showed.** All episodes showed one scene, and differed in the order of an arm's moves, as those of one robot cell do. Clips by example had a recall of 0.90 among 500 episodes, and of 0.49 to 0.56 among 3,000.

**Cause.** Every episode has rows near any example, so the searches' ranks tell nothing. The stopping rule saw that, but the searches went deeper three times at most, and then answered anyway. The cap was meant for rows that are noise.

**Fix.** The cap is gone. If the rule is not met at the greatest depth, of 30,000 groups, every group is scored, or else the query is refused with `too_large`. Such a table now costs time in proportion to its episodes.

**Test.** `test_recall_holds_if_all_episodes_show_one_scene` had 0.39, and has 1.000.
