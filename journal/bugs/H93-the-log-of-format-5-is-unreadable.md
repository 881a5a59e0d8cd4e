# H93: an upgrade from bfd5146d could not read the log, or its peers' calls

**Found by** a model tester, at 188989c8.

**How it showed.** New nodes gave 503 for kept names, `exact` and `as_of`, and `keep` and `verify` failed. Nodes of both builds also formed one cluster, but could not read each other's calls.

**Cause.** The fix of W128 added a field to the log's chunks, and other changes altered the calls. Neither changed its format's number.

**Fix.** Chunks have format 6, and those of format 5 open in both layouts. The peers' protocol has a new name.

The first fix opened no real chunk, as another model tester found: it forgot the checksum that follows each header, and so did its test.

**Cost.** bfd5146d cannot read new chunks, so replace the nodes before the indexers, as in every upgrade.

**Test.** `a_chunk_of_format_5_opens_with_or_without_sequels` in `crates/version/src/stored/log.rs`. The protocol's name has no test.
The archives of format 5 in `tests/formats` did not catch this, and should be made again with bfd5146d.
