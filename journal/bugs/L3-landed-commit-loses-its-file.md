# L3: a commit that landed but reported an error lost its metadata file

**Found by** two model testers, on Hive 2.3.9 and 2.3.10 and on a stand-in for Glue.

**How it showed.** No engine could load the table, since the catalog named a file that was gone. On Hive, a listener failed after the commit with the words
"not authorized". On Glue, a gateway repeated a landed `UpdateTable`, and the repeat got a conflict. With a writer on top, a file of the metadata log went.

**Cause.** lakepin took some replies for proof that its swap had not landed, and deleted the new file. No reply proves that.

**Fix.** A swap records whether any request that could make it was sent, and only the file of an unsent one is deleted. Each catalog reads the pointer just before it sends,
so nearly all lost races still leave nothing. After an error, lakepin looks at the pointer, and after a conflict at the next file's log, and reports a commit that did land as landed.
A denial counts as one only while the pointer is still the old one.

A denied swap now leaves its file too, and an indexer with no right to commit tries for ever. So before its first swap, and after each denial, a table gets a *rehearsal* that
changes nothing and needs the same right: an `UPDATE` of no row, Glue's entry written back under its version id, or the [trial](L1-late-hive-commit.md) on Hive.

**Twins.** The SQL swap, and the first file of a table that already exists, deleted on a reply as well. Both keep their files now.

**Cost.** A race that is lost between the last read and the swap leaves one file to orphan removal. A SQL commit makes one more read. On Glue, each process makes one empty update for each table.

**Tests.** `tests/catalogs/test_metadata_files.py`: three wordings of Hive's error with and without a writer on top, a gateway that repeats every request to Glue, and a denial that leaves no file.
