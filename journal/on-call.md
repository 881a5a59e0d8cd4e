# Seeing who is slow

**Part of the code that this entry describes has been deleted.** Since [commits need consent](commits-by-consent.md), `doctor` makes no trial commit, and `--allow-commits` is gone.

## The problem

250 refusals left no line, a slow query's line named no client, and a burst of 60 timeouts had a rate of 0, since its counter was born with it.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where a query's costs come from | The meter that admission already keeps, with stages and bytes added | The trace of `explain`, which is lost when a query is dropped at its deadline, just when it is wanted |
| Listing the cluster's queries | The node that is asked calls all others | Gossip, which would cost something while nobody looks |
| Floods | 20 lines for each client and outcome in 5 s, and then a count | One limit for the node, with which one client would hide all others |
| A cancelled batch | Its remaining queries get an error each | Closing the stream, after which the clients would resume it |
| Telling a slow store from a busy core | A stage that has used half of its time asks its nodes how long their oldest read has waited | A reply just before the deadline, which needs a timer for each call. Or the coordinator's own reads, of which it may have none |
| An alert for a greedy client | The most queries that one client has in a line | A label for each client, which would grow without bound and show names to whoever reads metrics |

## Recall on a large table

The exact search was skipped when it was too large, so the main query was never sampled at size. It now searches the share of the segments that the same budgets allow. A row found there
is a miss if it would have made the answer's top k, and the answer's own hits there are what is expected. Summed over samples, the ratio is the recall. Misses in different segments
cannot displace each other, so it errs on the low side. A sample can have more misses than hits, and a counter cannot fall, so the excess is carried to the next sample.
The budget was first a million rows for each node. At a billion rows on 32 nodes, a sample then took tens of CPU seconds and millions of disk reads, and each node's first was free:
the mix rose from 50 to 62 to 66 CPU ms a query. It is now a million rows in all, so a query that matches most rows of larger segments is still left out.
It was tested on 40,000 rows, and not compared with a full scan at size.

## The memory of facets

A node reserves a tally's memory as it grows. The coordinator could not do so before decoding, and 32 replies of 100,000 values each take 500 MB a facet. So tallies now travel and are
cached encoded, and are decoded one at a time. That replaces the copy that adding them up made before. One facet of one segment is still counted before it is reserved.

## The checks of `doctor`, as of commit 6fa6e016

| Check | Fault | Warning |
|---|---|---|
| `indexer` | It is failing, has published nothing, or is over 60 s behind | Over 15 s behind. No index. |
| `binding` | | The index is not bound to this name, this catalog address or that of its indexers |
| `kept` | | The table has lost a kept tag with its snapshot |
| `location` | The index lies inside the table's folder, where orphan removal deletes it | |
| `vectors` | | Some have another length than most. Over a tenth of the rows have no usable vector. As in `index status`, this counts the newest 512 segments at most |
| `orphans` | | An index beside this table's belongs to a table that is gone |
| `catalog` | | A load takes over 1 s |
| `s3 tables` | | The table is in S3 Tables, where nothing can be pinned |
| `listing` | The catalog does not list the table for these credentials, so no indexer would find it | |
| `commits` | A trial commit fails for another reason than a refusal | The catalog takes no tags, or no commits, from these credentials. The table needs `--allow-commits`. A Hive metastore lacks HIVE-26882 |
| `properties` | | The table's properties name an endpoint, a region or a role, which lakepin ignores |
| `snapshots` | | Over 2,000 are retained |
| `tags` | Stale tags hold expiry back | No tag protects running queries, or the catalog drops tags' maximum ages |
| `store` | It cannot be read | A small read takes over 130 ms |
| `writes` | A new index's folder could not be written, read, listed or emptied. The store refuses conditions that hold, or the bucket has Object Lock | An existing index's folder refuses these credentials. The store ignores conditional writes |
| `buckets` | One of 32 sampled data files is archived | [A setting](../docs/operations.md#the-store) costs money or files: versioning, SSE-KMS without Bucket Keys, a rule that expires files, or none that aborts unfinished uploads |
| `files` | The manifests or a data file cannot be read, or they name files that lakepin refuses, such as another table's under an access policy | 200 files, and most, have under 10,000 rows. 500 delete files |
| `field ids` | | Only some columns of a data file have [field ids](../docs/catalogs.md#tables). It reads up to 2,000 footers: first of the files that no engine has named, and then of the newest |
| `index` | The current version cannot be read | 100 segments have under 100,000 rows |
| `pages` | | A sampled vector costs a read of over 128 KiB, since its page is read whole |

`writes` puts one small file in the index's folder and removes it. While the table has no index, `commits` sets a property and a tag
named `lakepin-doctor…` in one commit, and removes them in another. It makes no commit to a copy, or [where one could do harm](what-may-commit.md#what-a-commit-may-do). `indexer` compares the writer's clock with this machine's.

## The checks of `doctor` since commits need consent

`commits` reports commits that are withheld or await the operator's choice. `expiry` reports an expiry that has left running queries less than five minutes. No check commits to the table any more.
