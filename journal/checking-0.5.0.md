# The independent check of release 0.5.0

A model that wrote none of the product made this check, from the requirements and the docs. Its code is in `tests/promises`, and [the list of promises](../tests/promises/checker/promises.py) is part of that.

## The problem

The earlier checkers, `history` and `audit`, predate subqueries, mining, prompts, aggregates, zones and the registry. PyIceberg writes their tables, and the project's own code scans them.
So a misreading of Iceberg that the product and the tests share would pass both. `upheavals` has renames and restores, but one kind of query and no other fault than killed indexers.

## The design

| Part | Choice | Rejected |
|---|---|---|
| Writer | Spark, on several threads. It appends, updates and deletes in both modes, deletes by equality, compacts and expires, on Iceberg v2 and v3 | PyIceberg, which commits faster but needs the tests' own code for deletes, compaction and expiry |
| Truth | Spark's scan of every snapshot, with each row's file and position. Expiry moves files to an attic, where only these scans find them. DuckDB evaluates the SQL | Scanning during the run, which races with expiry |
| Catalogs | Iceberg's `JdbcCatalog` on PostgreSQL, and Iceberg's own REST handlers over it | A stand-in |
| The catalog's history | A trigger notes each change and who made it. A poller gives each change two times between which it became visible, so no rule on freshness needs slack | The writers' own account, which lacks lakepin's commits and those of unknown outcome |
| Timings | The defaults, so clean-up deletes files only in runs of over five minutes | The hidden flags that shorten the hold |

Faults come from four decks that run side by side: of nodes and zones, of indexers, of the store, the catalog and the encoder, and of outages of 75 s.
An operator meanwhile alters the index, keeps and releases snapshots, rolls back, and drops and adds an indexed column. With upheavals, it also renames, replaces and copies the table, restores the catalog,
puts back an old or empty index folder, lets a copy take the name, and drops and binds the index. Each upheaval follows an alter at once. A third of the first tries to alter, and of the tries to keep, are killed unless they end within 0.6 s.

The checker must catch errors that are planted in each record, at least one for each promise.

## Runs before the release

The checker began with the strictest reading of each promise, and changed between these runs. A rule was eased only for the reason given here.
The machine was shared, with a load of 50 to 400 on 32 cores. An *answer* is a page, a batch's line or a mined set that was compared with the scan.

| Build | Catalog, trouble and seed | Seconds | Rows | Answers | Outcome |
|---|---|---|---|---|---|
| Mixed | REST, faults, 1; PostgreSQL, upheavals, 1 | 12; 40 | 3,000 | | Void. The binary's file was replaced by another build during both |
| bfd5146d | REST, faults, 1 | 12 | 3,000 | 583 | 3 false alarms: refusals of a column that had been dropped |
| | PostgreSQL, upheavals, 1 | 40 | 3,000 | 2,065 | 2 false alarms: `as_of` holds for a subquery's table too |
| | REST, faults, 2 | 420 | 8,000 | 9,111 | Did not finish, since the recorder waited for an answer on a removed column |
| | PostgreSQL, both, 3 | 420 | 8,000 | 7,447 | 5 false alarms. Spark's replace erased a commit from the table's history, and `as_of` follows that history |
| | REST, upheavals, 4 | 300 | 5,000 | 7,834 | 125 refusals of `at_least` with 410 after a replace, and 4 cursors that ended after the index's folder was lost. Both now pass |
| | PostgreSQL, faults, 5 | 420 | 130,000 | 5,282 | Did not finish, since the recorder asked an old snapshot for a column that it lacks |
| | REST, both, 6 | 600 | 8,000 | 12,151 | The same |
| | PostgreSQL, upheavals, 7 | 300 | 5,000 | 9,018 | 1 false alarm on a branch's snapshot |
| | REST, upheavals, 8 | 300 | 5,000 | 7,960 | **1 breach: [W128](bugs/W128-as-of-follows-a-copy.md)** |
| | REST, both, 9 | 420 | 5,000 | 7,234 | Passed |
| 9f532967 | PostgreSQL, both, 10 | 420 | 5,000 | 6,184 | 4 refusals of `at_least` with 410, after a loss of index files and an expiry. They now pass |
| | REST, upheavals, 11 | 240 | 5,000 | 6,895 | Passed |
| Of about that time | REST, faults, 12 | 330 | 130,000 | 2,751 | Passed |
| | PostgreSQL, faults, 13 | 420 | 5,000 | 19,907 | Passed |
| Of 35 minutes later | PostgreSQL, upheavals, 14 | 360 | 6,000 | 9,736 | Passed |
| | PostgreSQL, both, 15 | 360 | 6,000 | 6,294 | Passed |
| | REST, upheavals, 16 | 360 | 6,000 | 9,491 | Passed |
| | REST, both, 17 | 360 | 6,000 | 6,519 | 2 false alarms: `mine` got 410 when its table's index was purged under it |

Five earlier starts failed on mistakes in the rig. The first short runs missed 12 planted errors and then one. All but that one were planted in the wrong page.
It showed a lax rule, which let a snapshot from before `at_least` excuse a refusal.

Two of the eased rules show a real limit. After index files are lost, a cursor can end within its 70 s, and `at_least` can refuse an ancestor of the head if snapshots between them have expired. Neither gives a wrong row.

In these runs Spark became several times slower after some minutes, because Java's cache of compiled code was full. That was noticed only in the last four, and the cache is now larger.

## Runs of the release's candidate, d35e2dc7

No answer was wrong, and no commit, alter or kept snapshot was lost. In the six runs that finished, the checker caught all 62 planted errors, and the lowest recall of a kind was 0.996.

| Catalog, trouble and seed | Seconds | Rows | Answers | Outcome |
|---|---|---|---|---|
| Each catalog with each trouble, 101 to 106 | 450 | 8,000 | 17,021 | **Failed:** none recovered in time. See below |
| PostgreSQL, both, 107 | 240 | 130,000 | 608 | **Failed** likewise, so no large table was checked to the end on this build |
| Each catalog, both, 111 and 112 | | | | Ended by hand at their start, to repair the rig |
| PostgreSQL, upheavals, 121 | 270 | 5,000 | 5,566 | Passed |
| PostgreSQL, both, 122 | 270 | 5,000 | 3,295 | **1 breach:** the store ended by SIGHUP while it was paused |
| REST, upheavals, 123 | 270 | 5,000 | 5,358 | Passed |
| REST, both, 124 | 270 | 5,000 | 4,371 | **1 breach:** the panic of [B102](bugs/B102-a-panic-while-stopping.md), and a paused indexer that ended with code 0 |
| PostgreSQL, faults, 131 | 170 | 5,000 | 3,460 | Passed |
| REST, faults, 132 | 170 | 5,000 | 3,731 | Passed |

The store of run 122 and the indexer of run 124 were paused at the same moment, and the rig sends no SIGHUP. So that signal probably came from the shell around the runs, but this was not shown.

**Runs 101 to 107** ran at once, at a low priority and under a load of up to 640. The relays between their nodes read all of `/proc/net/tcp` for each connection, and that had 57,000 lines.
The two relays that were examined had about 2,000 open sockets each, and their nodes answered `/healthz` at once but could not call each other. The relay now asks the kernel for the one socket, and all six later runs recovered.
The load had fallen too, so the two changes were not told apart. The relay of `history` still reads that file.

Those runs showed three more things:

- While calls between nodes hung, 2,045 requests for `mine` and batches were still open after 150 s. Their wait for a turn has no deadline, though the docs say that `mine` may go only 60 s without progress. This was not repeated by itself.
- Spark's replace removed lakepin's newest tags, and an expiry then ended nine cursors. That is [B2](bugs/B2-tags-turned-off.md), and it now passes.
- 22 requests for `mine` and queries of batches got 410 just after the index's folder was lost. They now pass, as cursors do.

## What the record cannot check

| Promise | Why not, or where it is tested |
|---|---|
| Latency, CPU time, memory, 2,000 cold segments, 500 nodes at a commit, and 200,000 rows a second | The tables have up to 130,000 rows, on six nodes of a shared machine. See [performance](../docs/performance.md) |
| Recall at scale and on hard data | These vectors are easy. `crates/corpus` has the hard ones |
| That few queries are refused, and that clients get equal shares | Any 429, 503 or 504 passes, so long as all works again after the faults. `history` bounds refusals |
| That `skipped` names just what is missing | A client cannot tell which rows a segment holds. A partial answer's hits, order and counts are checked |
| Fusion, pictures, `reading`, exports, `now()`, most of the grammars, and the limits on sizes | The clients do not use them |
| The Python client, `lakepin search`, the web page, access, and monitoring | The clients use plain HTTP without tokens |
| Other catalogs and stores, partitioned tables, clones of the catalog, `index bind`, and upgrades | The rig has none of them |
| Power cuts, damaged or full disks, and wrong clocks | Processes are killed, but the machine's page cache survives. `history` has the other three |
