# The allocator

A node's resident memory should follow `--cache-memory`. With mimalloc, the first choice, a node held 440 MB for 63 MB of
cached values, and still did after 12 idle seconds. Row fetches allocate pages of 1 MB on many threads, and the freed memory
was not given back.

Three nodes ran side by side, each alone on a table of 300,000 rows in local files, with whole-page fetches, 32 worker
threads and 62 MB in its memory cache. Each got the reference mix at 300 queries a second for 15 s. This is one run of a
development build, on 32 shared cores under a load average of 50; the nodes shed 2 to 4% of their queries.

| Allocator | Peak | After 12 idle seconds | User CPU | System CPU |
|---|---|---|---|---|
| mimalloc 3, no huge pages | 719 MB | 662 MB | 33.7 s | 6.4 s |
| jemalloc, default arenas | 1,159 MB | 217 MB | 33.0 s | 8.7 s |
| jemalloc, 4 arenas | 402 MB | 151 MB | 33.1 s | 5.6 s |

jemalloc with 4 arenas and background purging is the choice. It adds `make` to what a build needs. Contention on so few arenas
did not show here, and was not measured for indexers. `_RJEM_MALLOC_CONF` overrides the setting.

## Large arrays

At 100M rows, BM25's sweep takes a zeroed array of 16 MB for each segment. jemalloc gives allocations of 8 MB or more new
pages each time, and a page that is read before it is written costs a fault and a TLB flush on every core. On 12 virtual
machines of 4 cores, that was 30% of a node's profile, and 33% of 800 queries a second were shed. With `oversize_threshold`
and `calloc_madvise_threshold` at 128 MiB or more, 0.6% were. These are single runs.

## Moving small blocks

jemalloc has a short path for allocating and freeing, but none for `realloc` or `calloc`, and `do_rallocx` alone was 1 to 2% of a node's profile. Blocks of up to 14 KiB are now
moved and zeroed by the plain calls. Side by side the old way took 1.8% more CPU in the mean of six runs, which is [within their noise](call-cost.md#cold-code).

## Huge pages

The query profile is flat and full of cache misses, so `thp:always` looked like a free gain, and one pair of runs showed
9.4 against 8.3 CPU ms a query. Two more pairs, at 10M rows and 600 typical queries a second on a busy machine, gave 9.2
against 8.7 and 8.5 against 9.5. Indexing went from 77k to 84k and from 87k to 75k rows a CPU-second. That is noise, and
huge pages would cost an idle node memory, so they stay off.

A node with many rows also uses [huge pages](warm-vector-search.md).
