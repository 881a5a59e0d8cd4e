# Charging a search for its memory

## The problem

A node's queries share 1.5 GiB. Each kind of step reserved an estimate of what it would hold, and [H620](bugs/H620-uncharged-values-abort-a-node.md) was the sum of what those estimates missed. A filter, which any step runs, had no estimate at all.

## The design

**The allocator counts.** It keeps the bytes that each thread has taken less those that it has freed. A search runs on one thread without waiting, so the change in that number is what it holds.

**`go_on` pays.** Every loop already calls it to meet its deadline. It now also reserves what the search holds, and fails once that is refused. All searches of the index run in `Session::timed`, which opens the account, so a new kind of step needs no code for this.

- The first 4 MiB are free, so that large searches cannot crowd out small ones.
- A buffer may double between two looks, so up to 64 MiB are charged twice. Code that makes a larger buffer in one step calls `heap::make_room` first. If it forgets, it is charged at the next look.
- A step still reserves what it foresees of its result, which outlives the search. That is not charged twice.
- A value that enters the cache leaves the account, and one that is pushed out enters it. So a search that holds more than the cache pays for it.

**A few rows get their own values.** The values of a whole segment are kept in memory, which makes later groups fast. They are now made for any query only if they take at most 16 MiB. Otherwise a query for at most a sixteenth of the rows decodes only the bins that hold those, and the bit slices tell which. A short list of a join's keys finds its rows through each large column's own index.

Sums, `clips.order`, `distinct_by` and `sample` still make one number for each row of a segment, however few match. That is at most 16 bytes a row whatever the values are, it is charged before it is made, and it serves later queries.

| Option | Why not |
|---|---|
| Better estimates at each step | The header does not give the length of a column's texts, and the next kind of step would miss something again |
| To refuse in the allocator | Rust aborts on a failed allocation, and an allocator must not unwind. To wait there could deadlock under a lock |
| To decode only the matching rows, always | An ordinary `group_by` would read its column each time, where it now reads nothing |
| To keep ranks alone, and fetch texts at the end | It needs one more wave, and still decodes the whole column once |

These were judged by reading, and not built.

## Messages between nodes

A connection announces each message of over 64 KiB at its first frame, and allocates it only if it is given a charge, which the bytes then hold. Otherwise it passes over the frames, and the caller cancels the call, which frees the rest on the other side. So a refusal holds up no other message.

Every stage of a query makes its calls with a `RoundMemory`. That pays for each large request until it is sent, and for each reply twice: as bytes until it is decoded, and as what the allocator counts of the decoding until the round ends. A round's first 512 KiB are free, so a small round takes no lock of the pool. A callee charges a large request to the client that its first bytes name.

The pool also knows what each query holds, with the calls that it makes to its own node. A refusal is final, and so 413, if that alone is too much. So no other query's memory can cause a 413.

| Option | Why not |
|---|---|
| To stop reading a connection until there is room | It stalls the small replies of all other queries on it |
| To have the caller fetch each large reply when it has room | It adds a round trip, and a round needs all its replies at once anyway |
| To add up the announced sizes after a refusal, and judge by the sum | It delays every 429 until the slowest node has replied, and misses the coordinator's own call |

These were judged by reading too.

## What is not counted

A coordinator's own buffers are still reserved by estimates, and so is a reply once its round has ended. What a decoding takes beyond the reply's size is charged just after it. The replies to a node's own work, such as the pieces of a copy, are bounded by their kind and have no charge, so that queries cannot starve that work.

## Cost

These are one node's CPU ms on 8M rows in eight segments, with a new filter for each query. Each is the median of six warm queries, in three alternating runs of development builds. The machine was very busy, so differences under a quarter are noise.

| Query | Before | After |
|---|---|---|
| A count by 8 models | 3.7 to 6.2 | 4.3 to 5.4 |
| A count by 40,000 episodes | 77 to 84 | 52 to 77 |
| A mean by model and frame | 98 to 118 | 84 to 100 |
| Distinct episodes by model | 17 to 23 | 14 to 20 |
| A count by a list of tags | 12 to 15 | 9 to 15 |
| Facets of models and tags | 13 to 16 | 11 to 15 |
| A facet of episodes | 78 to 101 | 65 to 98 |
| A facet of `id % 10` | 1,055 to 1,105 | 706 to 736 |
| A facet of a float, in one episode | 44 to 45 | 22 to 23 |
| A count by a joined column | 5.5 to 6.3 | 5.7 to 7.4 |
| A mean of a joined column | 37 to 46 | 13 to 14 |

The first query that decodes a column of unique numbers took 329 ms, and 257 before. A release build without link-time optimisation was also timed against 0.6.0, which has it. There that query took 587 ms and 225, and the facet of episodes 65 and 48.

The next are single runs of those two release builds, on one segment of 6M rows with a cache of 1 GiB. Each query matches one episode.

| Query | 0.6.0 | After |
|---|---|---|
| `count(DISTINCT id)` | 129 | 3 |
| `count(DISTINCT uuid)` | 457 | 170 |
| `distinct_by` on that UUID | 1,163 | 1,164 |

For ten clients at once that asked for all rows, the node answered one to three and refused the others, with a peak of 1,676 MiB.

Two costs were not timed. Where a cache is large enough to have kept a large column's values, a query for a few rows now reads their bins each time. And a step that needs more than a client's share from the cache's disk in one wave now gets 429, as it does from the store.
