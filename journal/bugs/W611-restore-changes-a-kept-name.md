# W611: restore changes a kept name

**Found by** a model tester, in release 0.6.0.

**How it showed.** A name was kept after `alter --stem`, and `_lakepin` was restored to before both. The operator repeated the alter and the `keep`, and the name matched 100 rows in place of 300.

**Cause.** `keep` gave a tag the definition of its snapshot. The repeated alter held only from the new head on, so that snapshot had the first definition again.

**Fix.** An engine's tag gets the definition that serves when it is first kept. That depends only on the order of the commands. In a study of 1,215 orders, names that changed fell from 510 to none.
A tag that `keep` sets itself still gets its snapshot's, since its seal outlasts the restore. `search --keep` refuses an engine's tag that would get another definition than it has just read.

**The limit.** The table does not show where a tag used to be, so only a name's last `keep` may be repeated. The manual says so.

**Cost.** To keep an engine's tag from before an alter builds its snapshot again, with the later definition. Two tests of the protocol expected the earlier one, and were changed.

**Test.** `the_lost_commands_in_their_order_give_each_name_its_definition_again` in `restores.rs`.
