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

## What is not counted

A coordinator's own buffers are still reserved by estimates. A reply from another node is charged when it has arrived, and not while it is on its way.

## Cost

A query for a few rows of a large column now reads its bins each time, and in one more wave if they are not cached.
