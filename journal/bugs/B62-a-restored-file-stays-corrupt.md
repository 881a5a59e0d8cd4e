# B62: a sound file stayed corrupt after a damaged first read

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester. 0.3.0 has it too, with 503.

**How it showed.** The first query that selected a large binary column of a PyIceberg file met a flipped bit, in the file or in one reply. It could get the damaged value, which stayed in the cache.
Once the file was sound, the node refused it with `corrupt_file`, also after a restart.

**Cause.** The indexer does not read such a column. A node took the checksums at its first read, and trusted them for ever.

**Fix.** Release 0.4.0 began to check the CRC that a writer may put in a page's header, as Spark does. Real files of Spark's, with zstd, gzip and Snappy, were read whole and were refused once damaged.
Pages that the indexer reads keep its checksum alone, so a writer with wrong CRCs cannot stop indexing. For the rest, a node now trusts nothing for long that only it has read:

- A fetch that finds damage starts again once, with new maps of such chunks. Cached rows are named by their map's checksums, so they go with it.
- Rows of such a column are cached for a minute, and only in memory. A damaged value that is asked for alone causes no further read, so nothing else would end it.
  Columns of 64 to 256 bytes a row were a twin: they were kept on the disk, where a damaged value outlasted restarts.

**Cost.** A hot row costs a read of its page once a minute. And 0.4.0 refused rot that came after a node's first read, for as long as that node kept its map. That is now served, as by any other reader or by a node that is new.
A node sees two readings that differ, and cannot tell rot from a restore. That was the reason for leaving this open in 0.4.0, but it protected only by chance, and made the opposite case last for ever.

**What lost.**

- Letting the indexer read the column was built. For a file of 256 MB and 400 rows, it read all 256 MB in place of 70 kB, and took 0.9 s in place of 0.4 s on an unthrottled local store.
  At the documented 200,000 rows a second in files of 512 MB and 400 rows, that is 256 GB a second, and a first indexing would download the whole lake.
- Reading the chunk twice at first doubles the slowest fetch, and helps only against a damaged reply.

**Tests.** `test_a_picture_that_fails_its_writers_checksum_is_refused` and `test_a_node_recovers_from_a_damaged_first_read_of_pictures` in `tests/changes/test_index_life.py`, and `nothing_outlasts_a_damaged_read_of_a_column_that_the_indexer_left_alone` in `crates/pages`.
The earlier test also wanted a refusal of the damage that no reader can detect. That half is now a limit in the README.

## Rot after a first read

**Found by** a model tester, at bfd5146d. A picture that rotted after a node's first read was served, where 0.4.0 refused it.

**Cause.** The first point above: a fetch that found damage made new maps, and so blessed whatever it read next.

**Fix.** A node keeps the checksums of its first reading, as 0.4.0 did. A fetch still starts again once, since the reply may have been damaged. After that, pages that differ are refused.
Nothing tells which reading is sound, and a right answer comes before a served one. A file's time or ETag would tell a restore from rot, but not from an overwrite with damage.

**Cost.** A node whose first reading was damaged refuses those pages of the restored file, until it is restarted with an empty cache folder. The error says so.
Pages that are found by an offset index, and have no CRC, have no first reading to compare with, as in 0.4.0.

**Tests.** `test_a_node_serves_no_picture_that_differs_from_its_first_reading` takes the place of `test_a_node_recovers_from_a_damaged_first_read_of_pictures`, which wanted both readings served.
The test in `crates/pages` is now `no_damaged_value_stays_cached_of_a_column_that_the_indexer_left_alone`, and wants the refusal where the node has a map.
