# A commit costs what it changed

## The problem

One small append cost the indexer 0.06, 0.10 and 0.89 CPU seconds at 2,000, 20,000 and 200,000 data files. Five steps
walked every file on every commit: listing the snapshot, comparing it with the version, the digest of the coverage check,
sealing the file lists, and the check before publishing. An upsert of 100 keys read the whole key column, which was 580 MB
at 160M rows. With 4,000 delete files piled up, even a plain append cost 2 CPU seconds, because each data file carried a
hash of all the delete files that applied to it.

The figures below come from `bench/large_lake.py` on the slow store. Each is a single run on a 32-core machine that other
work kept at a load of 80 to 220, so the wall times are upper bounds.

## Comparing a version with a snapshot

| Option | Verdict |
|---|---|
| Trust the added and deleted entries of each snapshot's manifests | Rejected unbuilt. It needs every snapshot in between, and expiry removes them |
| Keep the last snapshot's listing in the planner's memory | Rejected unbuilt. A new planner, and each skipped snapshot, would still read all manifests |
| Store the snapshot's manifests and delete files in the version, and compare lists of manifests | Chosen |

Any version can then be compared with any snapshot. The sum of the files' digests must equal the sum of the manifests'
digests, and when it does not, all files are compared. That one rule covers format 1, lost objects and a manifest that is listed twice.

What changes with each delete went into a *ledger*, apart from the file lists. With it in the lists, 100 random keys would
have rewritten up to 100 lists of 150 KB, and every query node would have read them again. Lists by hash range would let a node
compute a file's list, but each appended file would rewrite one, so they stay in order of arrival.

The maps are `imbl`'s. Its `diff` would have been a neat way to find changes, but its changelog records a recent fault that silently
dropped differences, so changes are tracked by hand.

**A wrong guess:** that the files were most of the cost. Once they were dealt with, an append still took 280 CPU ms at
2,000 files and 5,000 snapshots. The metadata file was 4 MB, and was parsed for the writer's commit and again for ours. Skipping the snapshots'
summaries, together with publishing outside the catalog, brought that to 91 ms.

At 20,000 files and 5,000 snapshots, in three alternating runs of each, a lone append cost the indexer 209, 249 and 220 CPU ms
before and 76, 71 and 72 ms after. At 8 appends a second it was 95, 107 and 87 ms before, and 23, 19 and 21 ms after.
[Another entry](earlier-figures.md#a-large-lake) has the figures at 500,000 files.

**Not built:** cutting the root's list of segments into shared chunks. At 500,000 files the root is about 15 KB, beside a
metadata file of 4 MB. At 2,000 segments it would be about 200 KB a version, which matters mostly to clean-up, since that reads every retained root.

## Equality deletes

| Option | Verdict |
|---|---|
| The segments' filter parts, or the directory | The key need not be a filter column, and the directory only says "may match" |
| A key part in each segment | It costs a read for each key in each segment. Compaction matches rows by their indexed values, so it could also swap two rows' keys |
| Sorted runs of (hash, file, position), apart from the segments | Chosen. Data files never change, so a run is true in every version |

The hash has 96 bits. With 64, a table of 30 billion rows and 100,000 deleted keys a second would lose about 14 wrong rows a day.
Runs are built when a delete first may reach a file, and not in the background: a delete cannot wait, so it would have read the same
columns again and again until the background had caught up. A large table now also has them [read ahead](many-files.md#expiry-keys-and-equality-deletes).

**Two things were missed at first.** Finding a position is not enough, since rows are numbered by their vectors' cells, and masking one
went through its segment's whole row map. Large row maps now also list their runs by address. And a look-up took 32 keys at a time however
close they lay, so 500,000 keys at once asked for each block dozens of times: 42 s on 1M rows, and no end within three minutes on 40M.

On 10,000 files, one upsert of 100 keys used to take 63 s, 4,265 CPU ms and 20,672 requests. It now takes 1.6 s, 89 ms and 269 requests, with
5,000 delete files piled up. On 20M rows in 200 files it takes 101 ms and 421 requests.

## Very large commits

A version includes all earlier commits, so nothing after a large commit can be served before it. What is left is to finish sooner
and to avoid the wait. A commit is now cut into up to 128 tasks where it was 16, and a sample tells a rewrite of every vector from a
compaction, so that it skips the matching, whose rounds run one after another.

For a staged backfill, going on from the branch's version is simplest, but `main` has usually moved on, and all its commits since the fork would be
built again. So that serves only a fast-forward, and a cherry-pick borrows the segments.

| 5M rows of 8 dimensions, two indexers of two threads, an append a second | Commit to searchable, p99 | CPU of each indexer |
|---|---|---|
| Appended to `main` | 9.3 s | 10 s and 10 s |
| Rewritten on `main` | 18 s | 17 s and 17 s |
| Staged, then cherry-picked | 2.2 s | |

The staged version took 137 s, because background threads have the lowest priority and the machine had no idle core.

## Vectors of another length

A builder could keep a segment's commonest length and mark the other rows as having no score. But when a rewrite changes the table's length,
those segments must be built again before their rows are found. Giving each length its own segments needs no rebuild: the version
only chooses which length queries use.

## In detail, as of commit 6fa6e016

### What a commit costs

The work of indexing a commit depends on what the commit changed, and not on how many files the table has. Each version remembers its snapshot's
manifests. To reach another snapshot, the planner reads that snapshot's list of manifests, and then only the manifests
that are in one of the two snapshots but not in both. It relies neither on a snapshot's `operation` nor on the snapshots in between, so it catches up
after any expiry. If a manifest that it needs has been deleted, it compares all files instead, which for a large table is [shared among the indexers](#very-many-files).

Three things are still read whole on each commit, because Iceberg writes them whole: the table's metadata file, the
list of manifests, and any manifests that the writer merged. Expiring snapshots and merging manifests keeps them small.

| Change | Work |
|---|---|
| New files | New segments. They start building when the commit is seen, while earlier ones still build. |
| Position deletes and deletion vectors | New masks. Only the new delete files are read. |
| Equality deletes | New masks. The deleted keys are looked up in [an index of the key](#equality-deletes). |
| Removed files | New masks. A segment with no live row is dropped. |
| Compaction, copy-on-write | The new files are read once, and each row is matched to an indexed row by a 128-bit *fingerprint* of its indexed values. Matched rows get new row maps, and only the others are indexed. |
| A rewrite of every vector | A rewrite of over 2M rows is sampled first. If the sample has no row that is indexed already, the files are indexed like new ones, without matching. |
| A file is added under the name of one that was removed | It is handled like a compaction, since it may have been written anew. A file is known by its name and by the snapshot that added it. |
| Rollback | The older snapshot's version is reused. Without one, it is handled like a compaction. |
| A column is renamed, promoted or dropped | A new root. The first compaction after an indexed column is dropped indexes its rows again. |
| An indexed column is dropped and added again | The new column that has the dropped one's most recent name is indexed in its place if its type allows, and is null in old rows. The definition records that, so it outlasts the old schemas. With an initial default, [that column](#changing-the-columns) is indexed. |
| A column is renamed to a dropped indexed one's name | [That column](#changing-the-columns) is indexed in the dropped one's place, with its own options if it had any. Tags that were set before the rename keep their columns. |
| An indexed column gets a type that is no promotion, or its initial default comes to mean another value | [That column](#changing-the-columns) is indexed again. Until the next commit, the head can be filtered by the column's earlier values only through the tags that it already had. |
| The name mapping gives an indexed column other names | Each file's page map is read. The table is indexed again only if the column is now found elsewhere in some file without field ids. |
| `index alter` | [Only the columns that change](#changing-the-columns), unless they are vector columns. |

A version is published only if two checks hold. The digests of its data files must add up to the same sum as those of the
files in its snapshot's manifests, and its segments must hold as many live rows as those files do. `lakepin verify`
checks the same row by row, without trusting the key bounds in the manifests. It also checks every checksum and [each row's values](../docs/cli.md#verify).

Only a snapshot that the planner has read as the head becomes the newest version. One commit may bring several snapshots, as a transaction
or a fast-forward does, and the versions of those before the head serve only queries that name them.

Beside a writer that expires every snapshot but the head at once, only the snapshot of lakepin's own tag lasts until its version is built. The planner
then goes from one of those to the next.

Snapshots that were skipped, because an indexer was down or behind, get their versions in the background,
from the segments of the neighbouring ones.

#### Changing the columns

An altered definition is built in the background, while the old one is served and follows the table. It takes over once it is within 5 s of the head, or comes no closer.

| `index alter` | Work |
|---|---|
| Adds a filter or text column, or changes a text column's words | Only that column of the data files is read, with their footers. Its index is written as [supplements](supplements.md#the-layout-of-supplements) of the segments, runs and levels, and nodes copy only those. A segment whose rows move meanwhile is read once more. |
| Removes a column | None. If a segment was built with the column, it keeps those bytes until it is merged, and the next compaction of its rows indexes them again. |
| Adds a vector column, changes a metric, or lowers `--max-segment-rows` below a segment's size | A new index. So does a column whose values for one segment take over half of the planner's `--memory`, since that needs smaller segments. |

A change of the schema that gives a column other values takes the same work, but later commits wait for it.

#### Equality deletes

Upserts from Flink or a CDC tool delete rows by their key. The planner keeps an index from a hash of each key to the
row's file and position, whether or not the key is a filter column. A commit then reads about one 16 KiB block for each
deleted key in each of a few sorted runs, which merge in the background. These runs of keys are unrelated to the directory's runs. Once the planner has read a run often, it keeps a Bloom filter of it, and then
reads the run only for keys that the filter passes. The filters take 2 bytes a row, and go to the smallest runs of each table until they fill an eighth of `--memory`.
So a planner with 8 GiB filters about 500M rows, and each larger run still costs a read for each key.

A data file is added to that index when the key bounds in the manifests first show that a delete may apply to it. Where those manifests list [very many files](#very-many-files), all of them are added. So the first
upsert of random keys reads the whole key column once, with all indexers sharing the work, and queries may be refused
meanwhile on a large table. The index takes 16 bytes for each row that it holds. A table without equality deletes has none.

#### Files that hold the frames

An indexer reads neither large binary columns nor their pages, so such a file costs about what it would without them: a read of its footer, one of its other
columns. A task has up to 128 files under way. One indexer keeps up with 200,000 rows of 16 dimensions a second in files
of 512 MB and 400 rows, within 6 s (`bench/fleet_table.py large_files`).

#### Very large commits

A large commit is cut into up to 128 tasks, or more if they would exceed the largest segment, and all indexers take them before
any background work. Later commits are built meanwhile, but their versions must wait, since each includes the large one.
If that takes over a minute, queries are refused, and the refusal says how far the indexers have come:

```
no indexed snapshot is known to have been the head in the last 60 s; the indexers have gone through 42000000 of 100000000 rows (42%)
```

A file that is cut into more than three tasks is read once for its page map first, so that each task can start at its own pages. It is then read about twice in all, however large its row groups are.

To avoid refusals, write a backfill to a branch first. The indexers build a version for every retained snapshot, and
use only spare cores for those off `main`. Once a query with `--ref BRANCH` is answered, bring the commit to `main`:

| How it reaches `main` | What is built then |
|---|---|
| A fast-forward | Nothing. The branch's version is reused. |
| A cherry-pick, whose summary names its `source-snapshot-id` | Nothing for the added files, whose segments are borrowed from the source's version. A file is indexed again if it has deletes, or if it shares a segment with rows that the commit does not add. |
| Any other commit of the same files | All of them, since they may have been written anew. |

#### Very many files

A planner holds one data file for each 8 KiB of its `--memory` at a time, and 65,536 at least. It leaves more to tasks, which read the manifests themselves.

| Case | What happens |
|---|---|
| A first indexing of over 16,384 files | Each task indexes a range of the manifests, and deletes are applied afterwards. A new planner finds the finished tasks, even at a later snapshot |
| A commit that adds, removes or restates more files than a planner holds, or rewrites their manifests. Catching up with as many | Tasks sort the manifests' files and compare them with the index. The planner then takes the differences in steps, removals first. If there are several steps, rows that a compaction has moved may be indexed again |
| The indexers' own records of the files are lost | Tasks make them again from the segments, and no data file is indexed again |

Later commits wait for such a change, and queries are refused if that takes over a minute. So expire or rewrite a large table a part at a time. [Sizing](figures-of-0.5.0.md#very-many-data-files) has the figures.

#### Vectors of another length

A vector column has the length that most of its live vectors have. A row whose vector has another length matches text and
filters as usual, but never a vector query. `lakepin index status` and `lakepin doctor` count such rows and name a file.
Each length has segments of its own, so when a rewrite makes a new length the most common, queries switch to it in that
very version. A column with hundreds of lengths has hundreds of small segments, which slows queries down.
