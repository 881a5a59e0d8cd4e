# W791: the recall of prompts fell with the table's size

**Found by** [a run on 360M rows of 768 dimensions](../recall-at-768-dimensions.md#the-trend).

**How it showed.** Prompts had 0.999, 0.996, 0.990 and 0.979 at 3M, 12M, 48M and 360M rows. That leads under 0.95 somewhere between four and forty billion rows.

**Cause.** A thing that lasts for a whole cell lies in the cell's offset from its group, and that group may have any rank. A small table's stripes open nearly all groups for a prompt, but a large one's do not.
The offsets have marks for that case. But a remote query's deep probe went deep only among the stretches, and read a share of the offsets that falls with the size, to one in 400 at a billion rows.

Among long vectors there is a second cause, which does not grow with the size. More of their hits are owed to a faint thing in a stretch, and the deep probe had the same chance at those as among short ones.

**Fix.** Such a query has a fixed chance at the offsets too, at any size. It does without only if its hits lie further out than a long offset could lift a cell. Beyond 256 dimensions, its chance to miss a stretch falls as the dimensions rise.

**Gain and cost.** In [models](../recall-at-any-size.md) of 360M and 720M rows, prompts went from 0.984 and 0.995 to 0.999 and 1.000. They read 4 to 25% more marks for the offsets, and on some tables take one more round. At 768 dimensions they read up to twice the marks.
The worst model, which has twelve times the real share of brief things, stays at 0.962.

**Wrong guesses.** An earlier trace at 45M rows cleared the groups, since nearly all are opened there. It blamed faint witnesses, but a search that misses mostly has no witness at all.

**Tests.** `prompts_for_things_that_last_in_groups_that_are_not_opened` and `prompts_for_faint_things_among_long_vectors` in `crates/corpus/tests/small.rs`, which have 0.907 and 0.887 without the fixes.

**On [a billion rows](../billion-with-paced-copies.md#the-run) after these changes,** prompts of 256 dimensions had 0.984 in 417 answers, as before the fix. No large real table of 768 dimensions has had it.
