# H11: old schemas, or their removal, stopped indexing or took a column out of the index

**Found by** a model tester, on release 0.3.0, with Spark.

**How it showed.** A table could not be indexed if it listed an equality delete that applied to no file and whose key had left every schema. After a struct was flattened, the first equality delete stopped the index. And a column that stood for a dropped one left the index when expiry removed the old schemas.

**Cause.** A delete's key was projected before anything asked whether a file needed it. Dropped columns were put back whole, although one of their field ids was in use elsewhere. The heir of a column was derived anew from the old schemas each time.

**Fix.** A delete whose key is unknown is passed over if it reaches no file. Only the parts of a dropped column whose ids are free are put back. Each publication writes into the definition which column stands for each indexed one, and its name.

**Twins.** A field that was dropped inside a list or a map is now put back too. A column that is renamed, replaced and has its schemas removed, all while no indexer runs, still leaves the index, since nothing is left to show its heir.

**Cost.** The definition grows by a name for each renamed or replaced column.

**Tests.** The first two of `tests/changes/test_never_stuck.py`, and `a_column_stays_indexed_when_the_schemas_that_led_to_it_are_removed` in the scenarios of `crates/version`.
