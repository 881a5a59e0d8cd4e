# W70: a tag changed its definition on nodes at the old address

**Found by** a model tester on Hive 2.3.9. No release had it.

**How it showed.** Indexers and commands moved to another address of the metastore, and a node stayed. After an alter and a `keep`, that node answered the tag by the old definition, and after the next write by the new one.

**Cause.** Without a mark, the node goes by the state from before the move until the new state rests on a later commit. `keep` had put the tag's definition into the table's record, so neither it nor the planner had anything to write.
And even a prompt write leaves a moment in which the node knows the tag and not yet the state.

**The first fix** had the planner write the state after the first commit that followed such a move. With no commit at all, the old address still missed the alter.

**Fix.** Nodes at every address read [the registry](../registry.md#the-five-rules), and there is only one state.

**Test.** `test_an_alter_holds_at_every_address_although_the_table_never_changes`.
