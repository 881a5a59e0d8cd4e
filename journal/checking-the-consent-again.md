# A second check of the consent, and of the new queries

A model that wrote none of the product tested a debug build of 7467272a, in about 25 minutes. That has the fixes which followed [the first check](checking-the-consent.md).
It found three ways to a commit without a valid consent, two faults of `since`, and nodes that stay on a lost index. It saw no lost row.
The finds are given as they stood at that commit. The scripts were throwaway, and are not in the repository. The catalog was SQLite, and the store the sandbox's. The machine was shared, so no speed was judged.

## Finds

Each was seen at least twice, and did not show with its trigger left out. An *old Trino* is here an append by PyIceberg with Trino's key in its summary.

| Id | Steps | What follows | Cause |
|---|---|---|---|
| [L380](bugs/L380-a-restore-ends-a-suspension.md) | An old Trino suspends the consent, and its snapshot expires. `_lakepin` is then restored or lost | Indexers commit again | Only the registry records a suspension |
| [L381](bugs/L381-an-unseen-snapshot-suspends-nothing.md) | An old Trino's snapshot expires while no indexer runs | The next indexer commits | Only retained snapshots are judged |
| [L382](bugs/L382-a-restore-revives-a-dropped-consent.md) | `off`, and then a restore of a backup that holds a dropped index with the consent | `bind` and `keep --release` commit | Only a live index needs the table's stamp |
| W383 | PyIceberg changes `decimal(9,2)` to `decimal(12,3)`, and `since` filters by that column or has it as its key | Old rows come as new, and new ones are missing | Digits of the new scale are compared with the earlier version's |
| W384 | An upsert fills a null vector, and `since` has a vector but no `max_distance` | The row is never new, though it was no hit before and is one now | The earlier version is asked only by the filter and the words |
| W385 | Without commits, `_lakepin` is lost while no indexer runs, and the index is created again | Nodes that kept running stay on the lost index until they are restarted | By reading, a follower puts its own registration back, and that goes before the new index |

In W385, a node gave 0 hits by the old words on an idle table, and 28 by the new ones after its restart. After an append it refused with `index_behind`, while `index status` said `current`.
With one of two nodes restarted, both mostly got `store_unavailable`, which was not traced. With commits, after a `drop`, or while the indexer ran on, the nodes served the next commit within about a second.

W384 may be called a matter of definition, since the docs let only the text and the filter decide a match. Likewise, `since` did not give rows that were left out for their vectors' length then, and are hits now.

Two passages of the docs said less than happens. `off` leaves every pin beside its two tags, which were 35 in one run, and PyIceberg's expiry does not age those out.
And commits resume without a new choice once a table no longer deletes its old metadata.

## The upgrade under load

Two nodes and an indexer of bb048b95 were upgraded by the documented steps. Meanwhile a writer appended, upserted by equality deletes, deleted by position, compacted and expired a table that began with 1,500 rows.
Each run took about four minutes, and ended with the kill of a new node and of the new indexer. Clients asked for counts with facets, pages, words and exact vector searches, partly with `at_least`.

A new checker compared each answer with the writer's own record of that snapshot's rows. It caught every answer whose snapshot had been swapped for the first. It did not check BM25's scores here.

| Choice | Expiry spares | Answers | Wrong | Failed | lakepin's commits after the old indexer's end |
|---|---|---|---|---|---|
| `on` | Only refs | 1,183 | 0 | 0 | 50 |
| `off` | 40 s | 1,545 | 0 | One lost connection, as the node was killed | One in the first minute, as documented, and none in the next two |

Afterwards a scan had the recorded keys, and `verify` passed.

No commit followed `off` in three further trials: with an indexer that was paused across it, with a restore under a running indexer, and with a restore, a rename and `bind`.

## The new queries

A second new checker used DuckDB for filters, libxxhash for a sample's order, and its own BM25, `since`, `per`, separation and windows. It compared the rows, their order, counts and clips, and a search's scores.

| Trial | Result |
|---|---|
| 8,024 random queries in 12 histories, which began with 500 to 20,000 rows. They mix elements, lambdas, lists as text, `since`, `sample`, `per`, windows, `distinct_by` and cursors | None was wrong. 4,431 had hits |
| 700 filters on lists of UUIDs, bytes, dates, times, booleans and extreme numbers, with up to 300 elements | All equalled DuckDB |
| `per` on 600,000 rows with about 150,000 values, under five rankings, two of them samples with long ties | All equalled a count down the whole mined ranking |
| Windows at the ends of `long` and `double`, at NaN and on dates | Right, by reading |
| `--follow` beside 60 commits, with each of two nodes killed once | It gave each of 677 matches once |
| `since` across a new field in a list's structs, swapped names, removed delete files, and a string that became binary | Right |
| `since` across a change of the words or the metric | Refused, with the reason |

The histories had appends, both kinds of delete, compactions, rewrites that reorder lists, renames, promotions, and new and replaced columns. Rows had nulls at each level, empty lists, NaN and both zeros.
In two histories bb048b95 built the index, whose elements were refused until an alter, as documented. A test such as `detections[1] IS NULL`, of a struct in a list, is refused too.

## Not tried

Any catalog but SQLite, and thus L300's fix on REST, which was only read. Clones (W237), the race of H196, and the fixes of B280 and B281. Real Spark or Trino, partitioned tables, format 3, network partitions and faults of the store.
Approximate vector searches with the new fields, but for `since` on a few rows. `since` by `ref` or `as_of`, or beside an expiry. Repeats, and the Python client. Clips, joins and distinct counts, which that build lacks.
