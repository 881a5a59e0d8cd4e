# S3: nodes that did not watch the catalog never learnt of a handover

**Found by** a model tester.

**How it showed.** After a table was renamed to another team, three of eight nodes went on serving its copy to the old team.

**Cause.** Homes were refreshed as a side effect of reading a table, which only its watchers do. They took effect only at a table's next load.

**Fix.** A process with a policy runs one loop that sweeps the catalog and confines every table anew. What it publishes expires, so a node that cannot reach the catalog refuses.

**Twins.** On REST, Glue and Hive the refresh was one request in 15 s, so even a watcher could take hours to see a rename in a large catalog. It is now a whole sweep. A change of the policy
reached a node's confinement only at a load, which in a large cluster is minutes apart.

**Cost.** Under a policy, each process sends a catalog with a quota up to about two listings a second, and up to 32 loads for each sweep. It also sweeps before it takes up a table.

**Tests.** `test_every_node_learns_that_a_table_has_passed_to_another_team` in `tests/test_confinement.py`, and `a_policy_follows_the_catalog_unasked_and_closes_if_that_stays_unknown`.
