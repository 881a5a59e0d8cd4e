# H8: ordinary work aborted a node

**Found by** a model tester, at release 0.3.0.

**How it showed.** Against a bound of 3,200 MiB, a node took over 7,100 under eight batches that selected frames, 4,657 under eight queries with `order_by` and `distinct_by`, 3,758 under three wide exports, and 4,175 for 42 facets as Arrow.

| Work | Cause | Fix |
|---|---|---|
| Batches | Four groups ran ahead of the reader, and a line under 512 KiB reserved nothing. When a shared fetch failed, hundreds of queries fetched alone at once | Each waiting line is charged, up to 32 MiB a batch and only while its client holds less than is free. At the first line that finds no room the group's run stops, and the rest run when the reader has caught up. Sixteen queries of a group fetch alone at a time |
| Ordered groups | Every segment listed 64 ties a hit, with their keys, before any were merged | Ties and addresses are merged segment by segment, a segment stops at the last key so far, and the keys are charged as they are listed |
| Exports | Not the queries' copies, as was thought: with freed pages given back at once, the same run took 1,125 MiB. jemalloc kept them for a minute, in each of its arenas | A thread that has allocated 8 MiB looks at the kept pages, and purges them if they take the process over 256 MiB beyond the most that it has had in use. Blocks of 128 KiB or more share one arena |
| Facets as Arrow | The answer was turned into a tree of JSON values, at over 600 bytes for each value of a facet | It is written as text once, and split at its top level only |

**Twins.** All are fixed.
- JSON can be hundreds of times its rows, for flags with long names. It is now charged as it is written.
- A coordinator held its nodes' replies uncounted until the last of a round had come. They are charged as they arrive.
- A fetch told its meter only after a wave, in which a dictionary could expand to gigabytes. It now tells every 256 KiB, also while it sifts a huge page.
- Without `distinct_by`, a long sort key was copied for every hit with no reservation.

**What failed.** A group that waited for its reader kept its place in the bulk lane, and the replies that arrived meanwhile were not counted. So a run stops and does not wait.
At first, waiting lines could take half of the node's memory for queries. A model tester showed that `search --batch --all`, which asks for a next page before it reads on, was then refused that page.
jemalloc's `retain:false` also gives addresses back, but a large cache could then run into the kernel's limit on mappings. A hook that unmapped only long runs of pages crashed a test, with `retain` left on.

**Addresses.** With all that fixed, the bound still failed as `ulimit -d`, which counts addresses: on eight threads a node aborted in three runs of four. Purging and trying a refused allocation once more was not enough.
The guess was that blocks of over 100 MiB spread the addresses, and that a fetch's calls should be cut by bytes. Measuring 16 batches on 32 threads showed other causes, so that was not built.

| Cause | Mapped | Fix |
|---|---|---|
| Each heavy or bulk call held a thread while it waited, and a lane allowed 4,096. A stack maps 2 MiB | 498 to 657 threads | Each poll of such work borrows a thread, of which a lane has 48 and one for each core. At most 24 of them stream pages, since those block |
| jemalloc keeps all addresses that it has used | About twice the resident memory | A process that starts under a limit sets `retain:false`, and unmaps the runs of freed pages that are at least 1/32,768 of the limit. So the holes stay within the kernel's limit on mappings |
| glibc maps 64 MiB for each thread that calls `malloc`, which `ulimit -v` counts | 16 GiB | Under a limit it has one arena |
| The disk cache maps its whole file, to ask which pages are in memory. `ulimit -v` counts that | `--cache-disk` | Under that limit, each question maps only its own part |
| Light fetches hand their worker to a new thread while they decode, and tokio allows 512 | 126 threads under 200 clients | Under a limit, a query node allows 64 and one for each core. At first every command did, and a model tester showed that an indexer then hung on many local delete files, whose scans took all those threads |

That run mapped 3,881 MiB of data and 20,521 MiB in all before. With the first three fixes and 128 threads a lane, it mapped at most 2,432 and 2,782 MiB, with 1,731 MiB resident.
Crowds that export answers of up to 250 MiB came closer, so the lanes got fewer threads, JSON starts with the room that it has reserved, and a large reply stays charged until it is sent or read.
The margin is thin. With 24 to 300 such clients, a node survived `ulimit -v` at the bound of 3,200 MiB, but aborted in three runs of four at 2,800. Arrow's encoder briefly maps four times the rows, for which three are reserved.
Those runs had four cores. The test of batches under that limit also passed its one run with 32 cores visible to the node.

**Cost.** A stopped run loses the searches that it had begun, so the next starts only as many queries as had ended. A batch's second tries each wait for a place in the lane.
A lane's pieces wait in line while all its threads compute. Under a limit on addresses, memory is mapped anew more often, and under `ulimit -v` a read of the disk cache takes two more system calls. A limit that is set after the start is not noticed.
Purged pages must be faulted in again, and threads share one arena's lock for large blocks. Neither was benchmarked. Sorts on long keys and very large JSON can get 429. Keys within the Arrow metadata's JSON now have the order of the JSON answer.

**Tests.** In `tests/test_memory_bounds.py`, those of batches, of groups in order, of JSON, of facets, and `test_a_long_text_that_repeats_is_refused_before_it_is_written_out`. The allocator's are in `crates/lakepin/tests/allocator.rs`, and `pieces_that_wait_hold_no_threads` and `a_large_reply_keeps_its_memory_until_it_is_dropped` are in `crates/query`.
`test_a_batch_of_frames_reserves_what_it_holds_for_its_reader` now samples every 5 ms, since a fetch's reservation could fall between samples 100 ms apart. Its assertion is the same.
