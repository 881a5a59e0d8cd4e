# H44: a node refused a retained snapshot for good, by an old state

**Found by** a short run of `tests/history`, once. A model tester then found a twin that gave wrong answers.

**How it showed.** After the faults had ended, one node answered `exact` on a retained snapshot with 503 for 280 s. It looked for a root that a merge had replaced and clean-up had deleted. The state named the right one.
In the twin, one watcher had lost the store, and healthy nodes took its word: after an alter, `ref: main` counted 102 rows where a plain query counted 306.

**Cause.** A version that some node's copy of the state named was taken to stay right for ever. But a node that does not watch the table reads the state only now and then, and a watcher's reads can fail or hang.
With the first fix undone, the one node of four that did not watch refused a replaced version for as long as it was asked, and the other three served it.

**What failed.** The first fix read a state again that was over 5 s old, and gave up after half a second. It did nothing within those 5 s, or on a slower store, or for a node that could not read the state. All four tests fail on it.

**Fix.** No time is involved any more.

- Every node hears of the state's newest generation from the watchers. It sends that with each question, and the node that answers, itself included, reads the state first if its own is older. If it cannot, the next node is asked.
- A query on `exact`, `ref` or `as_of`, a cursor or a batch that meets a lost index file resolves its snapshot again, by a new read of the state. It fails only if that still names the same root, which the indexers then repair.

**Cost.** One read of the state for each new generation on a node that resolves for itself, and one when a query meets a lost file. Queries that come together share a read. The call between nodes has one more field.
If the only node that has read the newest state dies while the store is down, named snapshots are refused until the store is back.

**Tests.** `tests/changes/test_old_states.py`.
