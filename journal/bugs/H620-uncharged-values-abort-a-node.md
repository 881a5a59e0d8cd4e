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

## On a cluster

**How it showed.** A model tester who checked that fix aborted a coordinator among ten nodes, each under the documented limit. One query counted the distinct values of long texts. Where the replies did not overlap, that query got 429, although it could never fit.

**Cause.** Each node stayed within its own share, and replied with up to 512 MiB. The coordinator allocated each reply whole at its first frame, and charged it only once it had arrived. It judged a refusal by those replies alone, without the query's own call on that node.

**Fix.** [A connection allocates a large message only once it has been paid for](../charging-memory.md#messages-between-nodes). These twins are fixed too:

- A large request was allocated before its callee charged it, and its caller held a copy for each node with no charge.
- A decoded reply was charged at the size of its bytes.
- The tallies of a count had no charge between their round and their sum, while they waited for a core.
- A cancelled call's reply was still sent and allocated.
- A reply of over 512 MiB was taken for a node's failure. It now gets 413.

**Tests.** `tests/test_large_replies.py` counts 1.6 GB on eight nodes. The abort needs replies that overlap: with the coordinator of 14 nodes paused until all were ready, it aborted before the fix, and answers 413 now. `calls/wire.rs` and `cluster/tests/calls.rs` test that only what is paid for is held, and `admission/round_memory.rs` tests which refusals are final.
