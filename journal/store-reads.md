# Reading the store: the client, stalls and throttling

## Our reader against libraries

`lake/src/storage/direct` is 470 lines that sign a ranged GET and read its reply. The rule was to delete it if a library came within 20%.
`experiments/transports` times the client's CPU for each read, with 400 reads in flight against a server process that waits 30 to 120 ms. Each figure is the
median of three passes of 10,000 reads, on a shared 32-core EPYC VM under a load average of 10 to 20.

| CPU µs a read | Ours | hyper's client with our signer | `object_store` |
|---|---|---|---|
| HTTP, 4 KiB | 53 | 81 | 145 |
| HTTP, 64 KiB | 78 | 106 | 162 |
| HTTPS, 4 KiB | 71 | 93 | 159 |
| HTTPS, 64 KiB | 128 | 164 | 235 |

The nearest is 28% dearer, and it would still need the signer. The reader stays. A cold query makes thousands of such reads.

## Stalls

With 5% of reads stalled for 1 to 2 s, the p99 was 1,055 ms, although reads were hedged after 180 ms. There were two causes. The budget for
hedges was also 5%, so it ran dry. And one hedge is too few: a query waits for the slowest of about twelve reads, so if both tries of a read stall
one time in 400, 3% of the queries do.

| Option | Verdict |
|---|---|
| A larger budget alone | Leaves the 3% |
| Up to four tries at once, 180 ms apart | The third try ends at 390 to 480 ms, which leaves no margin under 500 |
| The same, 1.4 times the 80th percentile of recent reads apart | Chosen. That is about 150 ms on the reference store, and a store that is slow throughout gets almost no hedges. The 95th percentile would be a stall itself |

There were two mechanisms: hedges in the row fetch and the index reader, and a resend after 1 s in the transport. One remains, in the transport, so
metadata and copies get it too. It watches only the start of a reply. A body that stalls is still given up after 3 s.

## Throttling

When S3 answered SlowDown, one row took 18 tries in 1.2 s. The hedge sat above the retries and took the back-off for a stall, the short path
retried at once, and each request's back-off began again at 20 ms.

| Option | Verdict |
|---|---|
| Longer back-off in `object_store` | A store that refuses connections would take 3 s to fail on each owner, and the client would hear `deadline_exceeded` and not the cause |
| Reject requests locally in proportion to recent failures, as Google's SRE book describes | One object that always fails would fail reads of others |
| Pause each retry by the share of the process's recent replies that were throttled, and stop retrying reads above 80% | Chosen. A lone 503 is retried at once, and in a lasting one each read is sent once |

## In detail, as of commit 6fa6e016

### A store that stalls or throttles

A read whose reply has not begun after 1.4 times the usual time is sent again, up to four times at once, and the first reply wins. The
usual time is the 80th percentile of recent reads, kept between 80 and 700 ms. Such hedges add at most a fifth to the reads.

When the store answers 503 (`SlowDown`) or 429, the retry waits up to 0.6 s: the longer, the more of the process's recent requests were
throttled. While over 80% are, reads are not retried, and queries fail with `store_unavailable`.

### Time limits

| Call | Limit |
|---|---|
| A read from the store | Sent again after 1 s without a reply, and [a query's](fleet-row-fetch.md#the-page-map) sooner; retried after 3 s without a byte; no new try after 15 s |
| A write or a listing | 10 s, plus 2 s for each MB |
| A SQL statement | 8 s. PostgreSQL ends it after 7 s |
| A request to a REST catalog or Glue | 10 s |
| A call to Hive, or the wait for its lock | 10 s |
| A catalog call about one table, in all, except a command's commit | 30 s |
