# A node's caches

**Part of the code that this entry describes has been deleted.** [Disk waves](disk-waves.md) replaced its blocking reads, and [a log](bugs/B765-a-killed-node-comes-back-cold.md) its list of extents.

A warm query reads many small blocks from the disk cache, in synchronous code, within 3 CPU ms. What is kept is a large range
(a warmed object, or a joined read), and what is asked for is any part of it.

## Disk: foyer or a file of extents

foyer keeps values by key, so objects must be cut into pieces, and a range reads each piece that it touches. Both designs
held 512 MiB in a memory-backed directory, and read random ranges one at a time, on 32 shared cores under a load average of
10 to 30. foyer ran once, with its default I/O engine and no memory tier; the extents ran four times.

| Range | foyer, 4 KiB pieces | foyer, 64 KiB pieces | Extents |
|---|---|---|---|
| 1 KiB | 226 µs | 259 µs | 2.2 to 3.0 µs |
| 4 KiB | 377 µs | 256 µs | 3.5 to 5.1 µs |
| 32 KiB | 1,655 µs | 363 µs | 13 to 18 µs |

These are elapsed times. foyer's reads are asynchronous and leave the calling thread, which a busy machine makes dear, so an
idle one would narrow the gap. They could also not be made from synchronous search code. So the disk tier is one file, an
ordered map of extents in memory, and one `pread`. Where the page cache misses, that read blocks a worker thread: the design
assumes a local SSD. [A later entry](disk-waves.md) removes that.

- **Free space is allocated best-fit, not as a ring.** A ring would evict warmed segments while the space of retired ones lay
  unused. Only when no hole fits does CLOCK evict, in file order, so that what it frees joins up.
- **Readers hold no lock while they read.** They look the range up again afterwards, and miss if it moved.
- **The list of extents is written only on a graceful stop.** A rolling restart keeps the cache, and a crash leaves an empty
  one, so there is no recovery to get wrong. Nothing is synced: readers verify checksums.
- **With no disk, half the memory holds the file.** Blocks that are never decoded would otherwise cost a store read each time.

## Memory

quick_cache: weighted, sharded and resistant to scans. A hit on a random one of 16,000 entries took 77 to 182 ns. A value
must fit its shard, so shards have at least 32 MiB. foyer's memory tier was not compared.

Figures: `cargo run --release -p lakepin-cluster --example costs`, and `cargo run --release` in `experiments/foyer-disk`.
