# W812: a closer look from a far kind of scene misses rows

**Found by** the corpus on a fresh seed, with the kind of query that [W810](W810-the-other-kind-of-scene.md) added. The bug is open.

**How it shows.** On `few-views:looks=far` with 300,000 rows and seed 98102, `like, other kind` has a recall of 0.91 where segments rank their own cells, and 0.972 where the directory does. Six other seeds have 0.989 to 1.000.
Such queries share most of their hits, so one missed episode costs many of them.

**Cause.** It is not traced. It shows without a directory too, so it does not come from local centres or their fix. In twelve traced searches, both that missed a hit had taken the closer look.
A tenth of `missed_in_cells` changes nothing there, and scanning all cells gives 1.000.

**Test.** `a_closer_look_from_a_far_kind_of_scene` in `crates/corpus/tests/small.rs` is strictly expected to fail.
