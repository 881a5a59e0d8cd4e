# W70: a tag changes its definition on nodes at the old address

**Found by** a model tester on Hive 2.3.9. **It is open.**

**How it shows.** Indexers and commands move to another address of the metastore, and a node stays. After an alter and a `keep`, that node answers the tag by the old definition, and after the next write by the new one.

**Cause.** Without a mark, the node goes by the state from before the move until the new state rests on a later commit. It seems that nothing writes the state after the tag's commit.

**Not tried,** for lack of time: the planner could write the state after any commit that follows such a move.

**Test.** `a_tag_keeps_its_definition_at_an_address_that_was_left_without_a_mark`, which is expected to fail.
