# W6: a file that was written again under its name kept its old values

**Found by** three model testers, on release 0.3.0.

**How it showed.** A file was removed, corrected at the same size, and imported again, and queries went on seeing its old values. `main` got the values of a rejected branch in the same way, and a position delete file kept its old positions.

**Cause.** A data file was known by its name, size and row count. Segments were borrowed from any branch that had such a file, and parsed delete files were cached by name alone.

**Fix.** A data file, a delete file and a manifest are now also known by the snapshot that added them, which every manifest entry states or inherits. Sequence numbers would not do: version 1 has none, and a restored catalog gives them out again.
A file that another snapshot added is read and matched row by row, like a compaction's. Only a cherry-pick borrows segments, from the source that its summary names, and only for the files that the source added.

**Twins.** Runs of keys and task names hold the file's digest, and so change with it. Query nodes cache pages by the page map, which is written anew. A file that is changed in place while a snapshot goes on listing it is still not noticed, except by `verify`.

**Cost.** A backfill that is committed to `main` by `add_files`, and not by a fast-forward or a cherry-pick, is indexed again. A writer that does not keep `snapshot_id` in rewritten manifests, against the specification, has those files read again.
File lists and the ledger have a new field in format 4.

**Tests.** Three tests of `tests/changes/test_lookalikes.py`, on versions 1 and 2. The Rust tests' writer listed every file as newly added in each snapshot, and now keeps the snapshot that added it, and names a cherry-pick's source.
