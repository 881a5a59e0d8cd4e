# W97: a new tag gets an old note at an unbound address, or long after its removal

**Found by** reading the fix of [W90](W90-a-new-tag-gets-an-old-note.md).

**How it shows.** A tag is removed, the index is altered, and the same name is set on the same head. It is searched with the old definition if the node, the planner or `keep` has an unbound address. So it is on a table without commits, once the metadata log has forgotten the removal.

**Cause.** A note had room for one removal, which only a bound address wrote or read. Nothing renewed the metadata file that showed it.

**Fix.** Any address notes a *removal*, which counts for the tables that descend from its metadata file. An unbound address replaces no note, but hangs the new tag's note on its removal. The planner renews a removal's file before the log forgets it.
If the log has forgotten it all the same, and no record helps, a restored tag and a new one leave the same table. The tag is then refused until it is kept or set again.

**Rejected.** Notes for each address, as for columns: on PostgreSQL each user has another address, so `keep` and the nodes would disagree. Believing any table that lacks the tag: the original descends from an idle clone that is older than the tag, so a removal must be later than the note.

**Tests.** `crates/version/tests/protocol/scenarios/retagging.rs`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
