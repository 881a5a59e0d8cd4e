# Nodes that never got warm

**Part of the code that this entry describes has been deleted.** [Serving](serving.md) replaced most of it.

## The problem

The first run at 10M rows answered nothing. At 400 q/s on nodes that had just started, all 3,920
measured queries failed. At 100 q/s, 728 of 991 did, and a query took 359 CPU ms, 610 store requests
and 69 MB. At 30 q/s all was well.

A cold vector search must choose its cells in one wave, so it asks for all that it may come to: 57 to
174 MB for a query far from every row, against the 700 MB that would have made the node warm for good.
Those reads took the store and the cores from the copies. Three of our own choices made it last:

- A read went on after its query had timed out, "so that the next query finds it cached".
- A call that was slow for 500 ms was sent to the second owner, and then to the coordinator. Both were
  colder than the first.
- A node said it was ready once it had mounted the headers.

The first guess was the busy machine. The run at 100 q/s, with its 69 MB a query, ruled that out.

## The change

- Queries share 128 MiB of reads under way. A read that has waited is dropped if the disk holds its
  range by then, and a read ends with its last query.
- Calls to a live but slow owner are doubled at most 20 times a second.
- A node is ready when it has copied its share, or after 10 s. Until then it declines calls that another
  owner can take, unless the caller is warming up too.
- An owner that misses copies the whole segment again, so eviction and failover heal.

The same run then gave no error and a p99 of 144 ms, with 4.2 requests and 56 kB a query.
