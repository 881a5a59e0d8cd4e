# The baseline

**Commit `e18b755`** is the first in which the job ran from start to finish: PyIceberg's layout on the
slow store, an indexer, three query nodes, and answers that agree with a full scan. Later versions are
measured against it. The benchmarks use only the public commands, so they can drive it:

```sh
git worktree add ../baseline e18b755 && cargo build --release --manifest-path ../baseline/Cargo.toml
bench/reference.py ../baseline/target/release/lakepin target/release/lakepin --repeats 3
```

It already had the whole design: segments, masks, row maps, two owners and the guarded commit. It read
a whole Parquet page for each vector, had the first stopping rule, and let cold queries read without
bound.

First figures, at 1M rows of 256 dimensions and 400 q/s, on a machine that was busy with builds: 1,032
answers checked and none wrong, recall 0.989 or more for each of 12 kinds, 211 index bytes a row,
63,000 rows indexed per CPU-second, 16.5 CPU ms and 3.4 MB from the store a query, 13% of queries shed,
and 1.7 GB of memory a node with a 33 MB cache.
