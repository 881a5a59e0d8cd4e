# B62: a sound file stays corrupt after a damaged first read (open where the writer gives no checksums)

**Found by** a model tester. 0.3.0 has it too, with 503.

**How it shows.** The first query that selects a large binary column of a PyIceberg file meets a flipped bit, in the file or in one reply. It can get the damaged value, which stays in memory.
Once the file is sound, the node refuses it with `corrupt_file`, also after a restart.

**Cause.** The indexer does not read such a column. A node takes the checksums at its first read, and keeps them on its disk.

Its twin was worse. In a file with an offset index, as Spark writes it, such a column never had a checksum, so damage was served at any time.

**Fix.** Parquet lets a writer put a CRC in each page's header, and lakepin ignored it. A node now checks it wherever the indexer has taken no checksum: when it maps a chunk, loads a page or sifts a huge one.
A damaged first read then leaves no map, so the restored file is served. Real files of Spark's, with zstd, gzip and Snappy, were read whole and were refused once damaged.
Pages that the indexer reads keep its checksum alone, so a writer with wrong CRCs cannot stop indexing. The CRC of a page was computed already, so this costs next to nothing.

**Why the rest is open.** PyIceberg writes no CRC, so only a read by the indexer can give a page a checksum before a node's.

- Letting the indexer read the column was built, and cures the case. For a file of 256 MB and 400 rows, it read all 256 MB in place of 70 kB, and took 0.9 s in place of 0.4 s on an unthrottled local store.
  At the documented 200,000 rows a second in files of 512 MB and 400 rows, that is 256 GB a second, and a first indexing would download the whole lake. The index would fall behind for good and every query be refused, which is worse than the bug.
- Mapping the chunk again after a mismatch was not built. A node sees two readings that differ, and cannot tell a restore from rot or from a file that was replaced under its name. So this would turn today's refusals of those into wrong rows.
- Reading the chunk twice at first doubles the slowest fetch, and helps only against a damaged reply.

A refusal that may rest on a node's own checksums says so, and names the remedy: a restart with empty cache folders.

**Tests.** In `tests/changes/test_index_life.py`, `test_a_picture_that_fails_its_writers_checksum_is_refused` shows the fix, and `test_pictures_that_are_first_read_damaged_are_served_only_sound` is expected to fail.
