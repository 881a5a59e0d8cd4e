# W70: a tag changed its definition on nodes at the old address (partly open)

**Found by** a model tester on Hive 2.3.9. No release had it.

**How it showed.** Indexers and commands moved to another address of the metastore, and a node stayed. After an alter and a `keep`, that node answered the tag by the old definition, and after the next write by the new one.

**Cause.** Without a mark, the node goes by the state from before the move until the new state rests on a later commit. `keep` had put the tag's definition into the table's record, so neither it nor the planner had anything to write.
And even a prompt write leaves a moment in which the node knows the tag and not yet the state.

**Fix.** The planner writes the state once after the first commit of any kind that follows such a move. Until then the old address refuses a tag to which the new state gives another definition, or may, since it has been altered and does not name the tag.

**Still open.** With no commit at all since the move, nothing tells the catalog from a clone. The old address then answers by the definition from before the move, which is also that of every tag that it can see.

**Cost.** One write of the state for each such move. If a clone's indexer has taken and altered the index on a catalog without commits, the original refuses the tags that the clone lacks, from its next commit until one of its own indexers runs.

**Tests.** `a_tag_keeps_its_definition_at_an_address_that_was_left_without_a_mark` and the next two in `addresses.rs`. The first had expected an answer before the planner has seen the tag, and now expects a refusal.
