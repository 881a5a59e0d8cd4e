# H620: uncharged values abort a node

**Found by** a model tester, in release 0.6.0.

**How it showed.** Two queries that grouped one row each by a list of floats aborted a node under its documented `ulimit -d`. So did eight that counted the distinct texts of ten rows, and likewise facets, `clips.by` and the keys of `join` and `since`.

**Cause.** Each decoded all values of a segment, whatever its filter. Each kind of step had to estimate that memory itself. The estimates left texts out, and lists and filters had none.

**Fix.** [The allocator counts what a search holds](../charging-memory.md), and every search of the index pays for that. Large values are decoded only for the rows that need them. Facets and lists stop at their limits, where they listed a whole segment first.

Trying each kind of request on all rows showed twins, which are fixed too:

- The keys of `join` and `since` were written 65,536 at a time, however long.
- `distinct_by`, `sample` and `per` held a column's stored blocks all at once.
- Blocks that came from the disk in a wave were not charged.
- `clips` named up to 32,768 groups in one call, several times each. That still aborted a node after the first fix.
- `per` held a reply while it waited for that reply's memory.

**Cost.** See [the design](../charging-memory.md#cost).

**Tests.** `tests/test_long_values.py` sends each kind of request to a node under the limit, for a few rows and for all. `filter/few_rows_tests.rs` compares the new paths with a scan and counts the bytes that they keep, and `admission/working.rs` tests the charges.

## What is still open

A model tester who checked the fix aborted a coordinator on ten nodes, each under the documented limit. One query counted the distinct values of long texts.
Each leaf stays within its own share, and replies with up to 512 MiB. The coordinator allocates each reply whole at its first frame, in `cluster/src/calls/wire.rs`, and charges it only once it has arrived.
So the memory without a charge is the number of nodes times the size of a reply. A reply must be charged before it is allocated. No test shows this yet.
