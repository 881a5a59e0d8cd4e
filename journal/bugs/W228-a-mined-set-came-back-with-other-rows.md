# W228: a mined set came back with other rows

**Found by** a model that tried release 0.5.0 as a new user.

**How it showed.** It mined 60 sets of random vectors, kept the snapshot and changed the segments' size. `mined.query` then gave other rows for 20 of them, without an error. Ordinary merges did so twice. `mine` had no `--keep`, and `search --repeat` said that a mined file records no query.

**Cause.** A mined set recorded its snapshot and its `reading`, but an approximate ranking also depends on the index's segments. Exports had been guarded against that in the clients, by a comparison with the file. `mine` came later and got none of it.

**Options.**

| Option | Result |
|---|---|
| Let `--keep` demand `--exact` | An exact ranking reads the codes of the whole table, and `mined.query` would stay unguarded |
| Note the segments' layout in the `reading`, and refuse any other | It refuses after every merge, also where the hits are the same, as in two thirds of those sets |
| Compare with the file, as for exports | Kept, by the same code. But `mined.query`, `--request` and the property `mined.request` have no file to compare with |
| Find the file's rows within a wider exact stream, as for exports | The wider set's windows merge into other clips, so `_clip` and the order would have to be rebuilt in both clients |
| Let the node check and find the hits | Chosen |

**Fix.** A node knows all hits before it sends a row. For an approximate ranking it adds a note to the `reading`, with a digest of the question, a digest of the hits and the worst score. The same question with that reading must then have the same hits. Another question is not held to them, so a user can still change `limit` or `as_of`.

After such a refusal, `mine --repeat` and Python's `repeat` send the file's hits as `among`. The node sweeps the codes with certain bounds as far as the worst score, reads only those rows' vectors, and checks the digest again. It then builds the clips as ever.
`mine --keep` uses the code of `search --keep`, after a trial without rows has shown that the request is sound.

**What is left is refused.** A fused ranking cannot be found again, so `--keep` needs `--exact` for it. A file of 0.5.0 has no note, and is refused once its rows differ. `among` must fit a request's 8 MiB.

**Twins.** `--request` with a file's record, and the request in a table of `to_iceberg`, changed silently too. The note covers both.

**Tests.** `tests/client/test_mining_again.py` repeats sets that did change, with a separation, a window and `distinct_by`.
