# H8: ordinary work aborted a node

**Found by** a model tester, at release 0.3.0. It is fixed only for facets as Arrow.

**How it showed.** One query with 42 facets of 85,000 values took 4,175 MiB as Arrow, and 1,992 MiB as JSON.

**Cause.** To split the answer into the schema's metadata, it was turned into a tree of JSON values, at over 600 bytes for each value of a facet.

**Fix.** The answer is written as text once, and split at its top level only.

**Twins.** None were looked for beyond the ways below.

**Cost.** None. Keys within the metadata's JSON now have the order of the JSON answer.

**Still open.** A batch runs ahead of its reader, and rows under 512 KiB reserve nothing. `order_by` with `distinct_by` lists ties in every segment with no reservation. Wide exports hold more copies than they reserve. No fix was tried.

**Tests.** `tests/test_memory_bounds.py`: `test_large_facets_take_no_more_memory_as_arrow_than_as_json`, and for batches `test_a_batch_of_frames_reserves_what_it_holds_for_its_reader`.
