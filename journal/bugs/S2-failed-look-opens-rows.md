# S2: one failed look opened another team's rows

**Found by** two model testers.

**How it showed.** A copy of another team's table, which was owed 403, gave its rows for minutes after one 503, one plain 404 or one slow load.

**Cause.** A table that could not be listed or loaded was left out of the known homes, and the look still counted as a success. A plain 404 even erased known homes.

**Fix.** Every listing and first load is open until the catalog has answered it. While one is open that nothing recent stands in for, tables whose readers may not see that table or
namespace get 503. A running node relies on its earlier sweep for 45 s of failures, so that one lost request stops nothing. A failure erases nothing. A table that has
left a listing keeps its home until a later sweep is complete, since it may have been renamed into a namespace that was listed earlier.

We considered leaving open the tables that lie in a folder named after them, so that one broken table would stop few others. A table that was renamed to another team lies
in just such a folder, so we did not.

A typed 403, a store's refusal and a missing metadata file are answers. Most large catalogs hold such tables for good, and closing on them would rule a policy out. Such a table
keeps the folder that a listing gives and the one that is named after it.

**Twins.** A node that was paused for longer than its knowledge lasts starts over as a new one does. A metastore that fails for single tables is [L23](L23-hive-listing-drops-a-table.md).

**Cost.** Under a policy, a namespace or a new table that keeps failing stops the tables of other teams, and a node takes up no table until its first sweep has tried everything once.

**Tests.** `a_policy_stays_closed_while_a_tables_home_is_unknown` and the two tests after it in `crates/lake/tests/lake/rest.rs`.
