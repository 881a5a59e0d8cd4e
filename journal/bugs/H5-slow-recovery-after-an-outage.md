# H5: nodes refused for 25 s after the catalog was back

**Found by** the history checker's last long run. A model tester traced it.

**How it showed.** After an outage of 70 s, queries got `index_behind` for up to 32 s more.

**Cause.** The pause between tries doubled up to 32 s. It was capped at 4 s only once a commit had been sent, and in an outage the read before it fails first.

**Fix.** The doubling is gone. A failure is followed by 0.3 s at first, and then by 2 s, or 4 s once versions have stopped waiting. Only denials that no query is likely to gain from are 32 s apart.

**Twins.** The same pause followed denials and lost races, see [B2](B2-tags-turned-off.md).

**Cost.** During an outage each planner that has a commit to make reads the catalog once more every 2 s.

**Test.** `however_long_the_catalog_has_failed_the_next_try_comes_within_a_gap_between_pins` in `crates/version/src/pace.rs`.
