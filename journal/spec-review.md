# A reading against the specifications

A model that had not written the code read `lake`, `pages` and `version` against the Iceberg table spec, and `query`
against the API and the five promises. The table spec's text was at hand. REST, Parquet and S3 behaviour was checked from
memory of their documents, not line by line. Of the indexer only the diff, row matching and clean-up after a drop were read.

## The lake

| Fault | How it showed | Fix |
|---|---|---|
| **Partition values read as null** where Avro cannot spell the field's name, such as `robot-id` or the nested `meta.site`. All partitions then compared equal, so an equality delete would reach the others, and imported files would lose their constants | PyIceberg's manifests gave `None` for both files | Manifests are read by the writer's Avro schema (`snapshot/avro.rs`) |
| A table partitioned by a UUID, or by a name such as `größe`, was refused | The same test | The same |
| Bounds of a variant column would refuse the manifest | By reading the `iceberg` crate | The same: only integer and string bounds are read |
| The whole table was refused for a `geometry`, `geography` or `unknown` column, an unknown or multi-column transform in a spec or sort order, a void field whose source was dropped, or a v1 snapshot in a v3 table | The test asserts that the crate refuses each | `metadata.rs` simplifies a copy for reading. Commits still edit the original JSON |
| `at_least` on a staged write-audit-publish snapshot said `snapshot_abandoned` | By reading | It waits while `main` can still move to it |
| After a passing "no such table", an indexer that could not parse a later release's properties would delete the index's files | By reading. No test | Only a missing index counts as dropped |
| A shredded variant column would fail every query with the default `select` | By reading. No test | Variants count as binary there |

The wrong guess behind the first four was that the `iceberg` crate reads whatever the spec allows. It resolves Avro
fields by name against a schema of its own making, and an optional field that it does not find becomes null.

## Queries

| Fault | Fix |
|---|---|
| Rows were measured only after all were read. Refusing 2,000 random values of 1 MiB took a node to 3,783 MiB | They are metered wave by wave, against the query's limit and the node's: 617 MiB (one run each) |
| `exact` held all that it read, so past 1 GiB of uncached cells on a node it got 429 for ever | It runs in passes of 64 MiB of cells |
| `exact` fetched every tied copy of a vector at once, and so got 413 past 256 MiB of them | Many candidates are reranked 32 MiB at a time |
| A cursor had only a checksum, so a client could choose the object that nodes read, have them write damage reports, and set any depth | It is signed with the cluster key |
| A cursor overrode `snapshot`, so `at_least` could get an older one. The Python client's `pages` sent such requests | A cursor refuses another `snapshot` than its first page's |
| A panic dropped the connection, or on a peer looked like overload | 500 `internal` |
| A peer's filter could be nested until the stack overflowed | The decoder bounds the depth |
| Millions of `*` in `select`, or a name of megabytes, would hold an async thread | 10,000 names of 4,096 bytes |

`query/src/fuzz.rs` adds seeded fuzzing of roots, file lists, requests, cursors and peers' calls.

## Read and found right

- The scope of the three kinds of deletes, a deletion vector replacing position deletes, global equality deletes, dropped
  equality columns, and the inheritance of sequence numbers and row ids.
- Commits on SQL catalogs keep unknown fields, statistics, encryption keys and `next-row-id`, and honour gzip and the
  `write.metadata.*` properties. REST: 409 is a conflict, 5xx and a lost reply are unknown, paging, prefixes, tokens.
- Parquet's page headers, encodings, legacy lists, INT96 and nanoseconds, and projection by id, mapping and default.
- Each call names one root. `count`, facets, statistics and `like` are never partial. Freshness uses one node's clock.

## Left

- A wave of rows is bounded in stored bytes, since the page map has no decoded sizes. With values that compress almost to
  nothing, the refusal above peaked at 1,697 MiB (3,569 before).
- The encoded answer, and the tied candidates of an `exact` search (no vectors), are outside the nodes' budgets.
- Without a cluster key, which only loopback allows, anyone can sign a cursor.
- What was still refused or ignored then is taken up in the [second reading](spec-review-2.md).

One more was fixed afterwards, without a test on a real suspension: the monotonic clock stands still while a machine
sleeps, so a node that woke without its catalog could serve a stale snapshot. It now compares that clock with the time since boot.
