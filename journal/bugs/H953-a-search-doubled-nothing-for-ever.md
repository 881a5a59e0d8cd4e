# H953: a search doubled a share of nothing for ever

**Found by** `test_sweeps_and_lists_hold_for_any_filter_page_and_metric`. The fix of W791 caused it, and no release has it.

**How it showed.** A search for clips missed its deadline of 60 s, and its thread went on using a core.

**Cause.** The deep probe doubles its share of the offsets until that is enough. The first probe's share of them can be zero.

**Fix.** A share of zero grows from the least positive step.

**Test.** That one, and `a_share_of_nothing_grows_too` in `crates/nearest/src/depth.rs`.
