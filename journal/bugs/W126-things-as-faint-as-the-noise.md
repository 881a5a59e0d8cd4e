# W126: prompts missed things that are hardly stronger than the noise

**Found by** the corpus, on a table that was added for [B92](B92-limits-on-work-gave-way.md).

**How it showed.** Stills have noise of length 0.7, and a thing of length 0.25 to 0.4 shows in twelve single frames. Prompts for it had a recall of 0.941 at 1M rows, and 0.954 under dot.
Its marks have a cosine of only 0.35 to 0.5 with the prompt, so the probes read under half of them.

**Causes.**

- A remote query's probe went deep enough for a cosine of 0.6, whatever its hits were like.
- A witness deepened only its own tier, although a faint thing's marks lie in all three.
- Under dot, a query that is shorter than the rows did not count as remote.

**Fix.** Once its hits are known, a query without a scene works out the faintest thing that would take an ordinary cell's row to its last hit, and that thing's cosine with its mark.
If its probe had no fair chance at that, it probes again, with a chance of 0.85. A witness within a tenth of its tier's floor stands for the next tier too. Under dot, a short query is judged at the rows' length.

| Lowest recall of `faint-stills`, 2.5M rows, seed 23, each with those above it | Cosine | Dot |
|---|---|---|
| Witnesses for the next tier. That alone took the first table to 0.979 | 0.944 | 0.945 |
| The faintest thing | 0.983 | 0.964 |
| Short queries under dot | | 0.983 |

A tenth of the allowed loss gave only 0.950 on the first table, since many queries had no witness at all. Counting every far hit as a witness was not built: by arithmetic it still loses 7% of a thing that has a few hits.

**Test.** `things_that_are_hardly_stronger_than_the_noise` in `crates/corpus/tests/small.rs`.
