# L85: a branch hid the gap that our tag had left

**Found by** a model tester, at b7e88470, with Trino 434.

**How it showed.** A pin held the snapshot at which a branch began through an expiry. After `index drop`, the drop of the branch and another expiry, 75 of 175 live rows had lost their files.

**Cause.** The look for [a gap](L80-expiry-deletes-live-files-after-our-last-tag.md) took each branch's whole line for held by that branch.

**Fix.** Only the line of `main` counts, and the snapshots that refs name. A drop now also [leaves a guard in any case](L81-the-guard-moves-during-an-expiry.md).

**Twins,** which the same tester found. A drop after a rollback or a replace missed a gap ahead of the head, to which the user then returned. A gap behind any snapshot without a ref now counts (`test_a_rollback_behind_a_gap_does_not_hide_it`).
`keep --release` counted on an earlier release's guard, which ages. It now sets an endless one beside it (`test_a_release_does_not_count_on_a_guard_that_ages`).

**Cost.** `--remove-guard` refuses for as long as a branch retains ancestors behind a gap.

**Test.** `test_nor_does_a_branch_that_starts_behind_it` in `tests/catalogs/test_last_tag.py` fails on the code before.
