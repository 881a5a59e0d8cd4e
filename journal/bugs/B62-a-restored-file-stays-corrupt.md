# B62: a sound file stays corrupt after a damaged first read (open)

**Found by** a model tester. 0.3.0 has it too, with 503.

**How it shows.** The first query that selects a large binary column of a PyIceberg file meets a flipped bit, in the file or in one reply. It can get the damaged value, which stays in memory.
Once the file is sound, the node refuses it with `corrupt_file`, also after a restart.

**Cause.** The indexer does not read such a column. A node takes the checksums at its first read, and keeps them on its disk.

**Why it is open.** These were weighed, and none was built.

- Mapping the chunk again after a mismatch. A node sees two readings that differ, and cannot tell a restore from rot or from a file that was replaced under its name. So this would turn today's refusals of those into wrong rows.
- Reading the chunk twice at first. That doubles the slowest fetch, and helps only against a damaged reply.
- Letting the indexer read the column. That is the real fix, but it downloads every picture of the table.

**What changed.** A refusal that may rest on a node's own checksums says so, and names the remedy: a restart with empty cache folders. It used to advise only restoring or removing the file.

**Test.** `test_pictures_that_are_first_read_damaged_are_served_only_sound` in `tests/changes/test_index_life.py` is expected to fail.
