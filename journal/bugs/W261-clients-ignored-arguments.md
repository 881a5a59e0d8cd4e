# W261: the clients ignored some arguments

**Found by** a model that tried release 0.5.0 as a new user, which met the first row below as a part of W229. A search for its twins found the others.

| Call | Ignored |
|---|---|
| Python's `aggregate` | `limit`, `order_by`, `select` and `cursor` |
| `search --group-by` or `--aggregate`, with groups as the output | `--order-by`, `--cursor`, and `--select` beside `--limit 0` |
| Python's `export` | `count`, `facets`, `group_by`, `aggregates` and `explain`, which a node worked out and nobody got, and `allow_partial` |
| `mine` in both clients | `allow_partial` |
| `--side-snapshot` twice for one table | The first |
| `--batch-key` with a `.npy` file | The key |
| `index create` or `alter` without a vector column | `--metric` |

**Cause.** Every call takes the whole set of a search's arguments, and then overwrote a field or dropped a part of the answer.

**Fix.** Each is refused with the reason. Sorting and cutting groups in the clients was the other choice. But `order_by` and `limit` act on hits everywhere else, and an Arrow table sorts itself in one line.

**Tests.** `tests/client/test_argument_pairs.py` makes every call with every pair of arguments, through a relay. Unless the call is refused, both must be in what was sent, and what they ask for must be in the result. It takes the lists from `Query` and from `--help`, so it fails for a new argument that has no sample.
