# The Python client

## Never going back

Nodes may be up to 60 s apart, so a reader that moves between them, by turn or by retry, could see a row vanish.

- **Stick to one node.** It fails at the first retry, and loads nodes unevenly. Not built.
- **Remember the newest snapshot and send it as `at_least`.** Built. Three cases needed more:
  - *A rollback* makes that bound a 409. Forgetting everything would let a stale node serve something older than a snapshot that
    the client saw and that still stands. So the client keeps the last 256, and drops only the abandoned ones.
  - *The caller's own `at_least`.* A request has one bound. The caller's goes first. If the answer is older than the remembered
    snapshot, the client waits for that one on the same node and asks again.
  - *A table dropped and made again* never has the old snapshot, which looks like an index that is behind for ever. After one
    `index_behind`, the client follows a served snapshot that was committed later than the remembered one.

## Against plain HTTP

Arrow on the wire costs a large answer a tenth of JSON's CPU or less (docs/python.md), so there is no JSON path. Small answers
cost more than plain HTTP. CPU µs for 10 hits of 13 columns:

| Step | First version | Now |
|---|---|---|
| HTTP (`http.client`: 217) | 363 | 363 |
| Reading the Arrow stream | 27 | 27 |
| `to_pandas` | 1,413, with nullable integer types | 642 for the same call without them and without threads |
| `to_polars` | 100, through PyArrow | 50, through the Arrow C stream; 554 instead of 2,379 for 10,000 hits |

The guess was that parsing Arrow's schema would be the gap. It is the smallest part. pandas' Arrow types were faster still (417), but
would hand users unfamiliar column types. Dropping urllib3 would save 150 µs, and cost a connection pool of our own.

## The CPU time of a call

The client's median CPU time a call, in ms, beside `http.client` and `json`. From `bench/python_client.py` on a generated table of
1M rows and 256 dimensions, on a busy 32-core Xeon.

| Answer | Plain HTTP | `to_arrow` | `to_pandas` | `to_list` |
|---|---|---|---|---|
| 10 hits by filter | 0.6 | 1.2 | 2.7 | 1.3 |
| 10,000 hits | 53 | 5.2 | 6.8 | 55 |
| 10,000 hits with their vectors | 705 | 9.8 | 16 | 310 |

An export of all 1M rows, without vectors and pictures, takes the client 1.6 CPU s.
