# S614: `--output` ignored the catalog's store

**Found by** a model tester, in release 0.6.0.

**How it showed.** A REST catalog named its store's endpoint, and nodes and indexers used that. `search --output s3://lake/…` wrote the rows to a bucket of the same name at the default address, and exited with 0.

**Cause.** Locations on the command line were reached with only the operator's own settings, so the catalog's endpoint and encryption were left out.

**Fix.** Commands can no longer get such a storage. They ask a REST catalog for its settings, both for all tables and for the one that they search, and prefer the process's own credentials, as for an index's folder. If it does not answer, they write nothing. A table's own properties still have no say, since its writers choose those.

**Twins.** `mine`, `--repeat`, `--batch` with `--output`, and the folders of `index orphans`. Python refuses every location in a store, and its `to_iceberg` writes through the new table's own `FileIO`.

**Cost.** With a REST `--catalog`, a location takes two requests to it, and needs the right to load the table.

**Tests.** `tests/catalogs/test_stores_of_commands.py`.
