# Seeing who is slow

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
