# W109: a tag that is set anew unseen keeps its old definition

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** A tag is noted and the index is altered. While no indexer runs, an engine removes the tag and sets it again on the same snapshot. It is searched with the old definition, although [versions](../publishing-without-a-race.md#which-version-a-query-gets) promises a new note or `not_found`.

**Cause.** Only a release, or a planner that misses the tag, notes a removal. The metadata file without the tag would show it for as long as the metadata log lists that file, but nothing reads it. Beyond the log, nothing tells this table from one that never lost the tag, and the old definition is then the safer one.

**Fix.** A tag that an engine sets lacks the mark of `keep`. Any tag without a mark is traced through the metadata log, back to a file in which it was seen or to the commit that set it. [W119](W119-a-trail-ends-with-one-log.md) took that beyond one log.

**Tests.** `test_a_tag_that_an_engine_sets_anew_gets_the_new_definition`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
