# B38: `keep` could not give a tag its endless age on a table without an index

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester, who followed the upgrade step of [L5](L5-kept-tag-ages-out.md).

**How it showed.** The command said that the table has no index, and the tag could still age out.

**Cause.** It opened the index before it looked at the tag.

**Fix.** A tag that already names the given snapshot needs no index. As for `--release`, the commit is refused on a copy whose original would lose a metadata file by it.

**Twins.** For a tag that is older than the index, the command ended with "search it with --ref". It now says why the tag cannot be searched.

**Cost.** Keeping an existing tag reads the index's state once more.

**Test.** `test_a_tag_can_be_kept_again_on_a_table_without_an_index` in `tests/formats/test_kept_snapshots.py`.
