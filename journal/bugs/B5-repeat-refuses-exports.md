# B5: `--repeat` refused exports that it should repeat

**Found by** a model tester of the clients, at release 0.3.0. The journal already admitted the half about merges.

**How it showed.** Seven of 40 exports of one page within `max_distance` were refused straight after they were made. An approximate export of a kept snapshot was refused if a merge had changed its best hits.

**Cause.** The export's page was approximate, and the repeat was bulk and so exhaustive. In the other half, an approximate ranking depends on the segments, and a snapshot keeps only its latest ones.

**Fix.** The export and its repeat now search within a distance in the same way. If an approximate repeat finds as many hits as the file has, but others, both clients search again within the distance of the file's last hit.
That search is exact, so it holds all the file's hits, and they write just those. This works for exports of earlier releases too. A file that has lost rows is still refused.

**The limit that remains.** A fused export without `exact`. Its scores follow from the ranks in the approximate ranking, which depend on rows that the file does not name, so no search of other segments gives them again.
Keeping the old segments would double the index of every kept snapshot, and making every fused export exact would scan the whole index, so that large exports would reach their deadline.
A repeat could also take the scores from the file, but it would then vouch for an edited file. It would also need a way to read rows by their addresses, since the file has no distances to search within. Neither was built.
`search --keep` refuses such an export without `--exact`, so that its user learns of this at once (`test_keep_refuses_what_its_name_would_not_give_again`).

A model that had not written this proof checked it. The ranks cannot be had again once their segments are gone, so only a different export avoids the limit, and `exact` is that. The repeat is refused with that advice.

**Cost.** The command tries an approximate repeat once without its columns first, since it cannot take back what it has printed. A repeat after a merge costs an exact search.

**Tests.** `test_a_page_within_a_distance_is_repeated` in `tests/client`, and `tests/changes/test_repeats.py`, whose last test shows the limit. They replace a test that wanted the ranking itself to stay the same, which nothing promises.
