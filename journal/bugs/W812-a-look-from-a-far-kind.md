# W812: a closer look from a far kind of scene missed rows

**Found by** the corpus on a fresh seed, with the kind of query that [W810](W810-the-other-kind-of-scene.md) added. Release 0.6.0 has the cause too.

**How it showed.** On `few-views:looks=far` with 300,000 rows and seed 98102, `like, other kind` had a recall of 0.91 where segments rank their own cells. Such queries share most of their hits, so one missed episode costs many of them.

**Cause.** All traced misses lay in one cell. Its stretches made it one of the best ten of 1,947, but it ranked about 1,500th, since no key may lie below the floor that the centroid's signs give.
That floor was too high for more than half of the cells, where it should be for one in 2,000.

Signs err at random only for a vector that owes nothing to their axes. But centroids are stored as offsets from a median, which is taken along those very axes. With two kinds of scene, the median of each axis lies at the inner edge of the larger kind.
So nearly all signs of that kind's centroids point away from the other kind, and overstate the distance from any query there.

**Fix.** A mounted segment rotates its centroids once more before it takes their signs, and so does the query. That holds for the usual ranking too, and stored indexes need no rebuild. The kind has 1.000 with each ranker.

[W117](W117-signs-of-a-rounded-centroid.md) was a twin, in which the centroids' rounding followed the axes. Its special case is deleted, and its test still passes.

**Cost.** Mounting takes one rotation for each cell, and a ranking one for each segment.

**Test.** `a_closer_look_from_a_far_kind_of_scene` in `crates/corpus/tests/small.rs`.
