# A check of the consent, the upgrade and both modes

A model that wrote none of the product tested a debug build of ea7cf4a9, in about half an hour. It found no wrong answer and no lost row. It found two ways in which lakepin commits after `index commits off`.
The finds are given as they stood at that commit. The scripts were throwaway, and are not in the repository.

## Finds

| Find | Steps | Cause |
|---|---|---|
| A dropped index's consent outlasts `off` | `create --commits`, `drop`, `commits off`. Then `keep --release` commits, and `bind` brings the index back with commits on. The release also commits if a second index without consent was created, turned off and dropped in between | `choose_commits` records `off` only in a live index, and `require_consent` in `keep.rs` takes the consent of any dropped one |
| A restore of `_lakepin` undoes `off` | Put back a backup from before `off`, and start an indexer. It made 8 commits in 24 s | Only the registry records `off`. The docs ask to repeat only the alters |
| Before a rollout, `off` makes more than one commit | A running indexer of bb048b95 put its stamp and guard back within 20 s. The first new indexer then committed at the upgrade | That is by design, but the changelog asks for a pause of old writers only during the command |
| A released name is still searched | After `off`, release a tag that lakepin had marked. `--ref` is answered, with the right words | The mark goes before the notes, and no commit removes it |

The first two made no commit with their triggers left out. Their commits were seen, but no loss was shown from them. They matter because any commit can set off L60 or L80.

The third is in the changelog. The others have since been fixed, as [L108](bugs/L108-a-dropped-index-commits-after-off.md), [L109](bugs/L109-a-restore-brings-the-consent-back.md) and [B280](bugs/B280-a-released-tag-is-still-searched.md).

## Runs under load

PyIceberg and the tests' writer appended, relabelled by equality deletes, deleted by position, compacted and expired a table that began with 6,000 rows. Runs with faults also rolled back. The catalog was SQLite, and the store the sandbox's.
Clients started eight queries a second: the main job, counts with facets, `at_least` (also of abandoned snapshots), `exact`, names and cursors. The machine was shared, so no time was judged.

A new checker compared each answer with its own scan of the named snapshot's files: rows, fields, addresses, distances, counts, facets, pages, ancestry and age. It did not check BM25's scores.
In each run it caught 40 of 40 answers whose snapshot had been swapped. Recall was at least 0.997 in each.

| Run | Expiry spares | Answers | Wrong | Refusals of note |
|---|---|---|---|---|
| Upgrade with `on` | Only refs | 1,052 | 0 | None |
| Upgrade with `off` | Five minutes | 1,140 | 0 | None |
| The same, with an `--index-location` that old processes were not given | Five minutes | 1,156 | 0 | None |
| The same, with the old indexer killed | Five minutes | 1,371 | 0 | 31 of `at_least`, while the killed indexer counted as running |
| Upgrade with no choice, and `off` 75 s later, two runs | Only refs | 1,107 and 1,163 | 0 | Queries for the head, from 55 s after the old indexer stopped until `off` |
| Faults, with commits | Only refs | 1,328 | 0 | One for the head |
| Faults, without | Five minutes | 915 | 0 | None |
| Faults, without, two runs | Only refs | 1,359 and 1,012 | 0 | Three of `at_least` |
| Faults, without, and old metadata files deleted | Only refs | 864 | 0 | None |

The last column leaves out calls to a killed or paused node, abandoned snapshots, and `exact`. That was often refused for a recent snapshot that had expired or had no version within 5 s, also by the old release.
No run lasted five minutes, so those that spare five minutes expired nothing.

Each upgrade had two kept names and two tags of an engine, one of each from before an alter to stemmed words. All four kept their snapshots and words throughout.
Without a choice, a first run counted one commit, but began to count before the old indexer had exited. A second run, which waited for that, counted none. The new indexers' log names the choice, but the nodes' refusal and `index status` say only that the index is behind.

The faults were kills of one or two of four nodes, empty cache disks, kills of one or both indexers, and pauses of up to 14 s. The runs without commits ended with `verify`, `doctor`, `alter`, a release, `off` and a purge.
The table's folder then held no metadata file that the writer had not made. Two runs reported two other files. In the one that was looked at, they were empty folder markers in `data/` and `metadata/`, and only runs in which PyIceberg deleted files had them. A run that left empty files out reported none.

## What else held

| Trial | Result |
|---|---|
| Trino 434 expires three tables of bb048b95: before and after `off`, during the rollout, after `optimize`, and before and after `--remove-guard` | No file of a retained snapshot was deleted, and Trino's and lakepin's counts equalled the rows written |
| The archives of 8ee7dcd and bfd5146d, with `on` and `off`, then `bind`, an append, a compaction and an expiry | The rows equalled a scan. Nodes that started before the choice refused the table, as documented |
| W219: one REST address leads one, two or four of five nodes to a server that lacks the last commits, or fails for two | None of them answered with such a commit, for the head, `at_least`, `exact`, `ref` or `max_staleness_ms` |
| A kept tag through an alter, a move and back, a removal, `on` and `off` | It had its own words each time, and a tag that was not kept was refused |
| `state.json` is lost just after an alter | No answer had the old words. A new node refused until an indexer ran |
| The catalog is restored to before `off` | No commit followed, and `doctor` warned of the guard |
| S47: files outside the accepted folders, also in a sibling with the table's name as its prefix | They were indexed only after `--add`. After `--remove`, seven kinds of request got `forbidden` |
| The reproductions of W226 to W230 | All five pass. That of W228 needed `--commits` in its set-up, for its `keep` |

## Not tried

Network partitions, faults of the store, PostgreSQL, Glue, Hive, Spark as a writer, running processes of 8ee7dcd or bfd5146d, tables that exceed the caches, and runs that are long enough for clean-up to delete files.
