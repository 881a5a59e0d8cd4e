# L21: an index of 0.3.0 stayed open to every clone on its server

**Found by** a model tester.

**How it showed.** Long after the upgrade, `index alter` in a staging schema of the same PostgreSQL server changed production's answers, and `index drop` there removed its index.

**Cause.** Format 3 stored only a hash of the server, which has to match every address there. The first write of format 4 kept that hash among the known addresses for good.

**Fix.** The first write drops it, and leaves the writer's whole address. Every other address then needs a mark.

Until that write, a clone on the server is one [with the same spelling](L11-clone-harms-the-index.md), as it was for 0.3.0. Counting every upgrade as a move would close that too.
But every index would then keep its old objects for 30 days, and no drop in that time would remove its files.

**Cost.** An address that format 3 knew, other than the first writer's, commits one mark.

**Test.** `an_index_of_format_3_ceases_to_know_every_address_on_its_server` in `crates/version/tests/protocol/scenarios/addresses.rs`.
