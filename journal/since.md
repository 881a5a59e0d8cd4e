# What is new since a snapshot

## The problem

A model that tried release 0.5.0 as a robotics engineer wanted to ask which slips are new since yesterday. The only way was `key NOT IN (SELECT key …)` on an older snapshot of the same table.
That lists every key that matched then, so it costs as much as the table is large, and ends at 10M keys. It also cannot test words or a distance.

## The options

| Option | Why not |
|---|---|
| Rows in the files that were added since | A compaction makes every row new, and so does each rewrite of a file for one late label |
| Row lineage | Only tables of format 3 have it, and it tells of changed rows, not of changed matches |
| A standing query on the nodes | It is state that must outlive nodes, and queries have none |
| The subquery above, made by the server | Its cost follows the table |

## The design

A segment survives deletes and compactions. A row that is live in one segment in both versions has the same indexed values in both, so it matched then if it matches now. Only the other segments can hold new rows.
Their ids become a condition of the filter, which every later stage honours without knowing of `since`.

A row in such a segment may still be old, since it was rewritten or merged, or shares its key with an old one. `coordinator/since` finds those in up to four steps:

1. The changed segments that have a match give the bounds of the key's columns, from their headers.
2. The earlier version is asked whether a row within those bounds matched. For keys that rise with time none did, and that is all.
3. Otherwise the changed segments list their matches' values, column by column.
4. The earlier version lists the keys of its matches among those, and the filter excludes them. With `max_distance`, those rows are first scored exactly.

Step 3 is left out if the earlier version has at most twice as many matches within the bounds, and then lists the keys of them all. Steps 3 and 4 are a subquery's, and are cached as its result is, so later pages pay only for the first two. A key of several columns becomes one string of bytes, and no hash, so no collision can hide a row.

A mask usually only grows. But a version that was built from a later one masks the rows that came after it, so two different masks are compared.

## Figures

One node's CPU time in ms, by `tests/time_joins.py`: the median of seven warm queries, with the slowest in brackets. It was the development build, on three cores that other work shared. The table has no vectors, and a further 1M rows were appended to it. Each query counts the rows of a filter that about 40% pass.

| Query | 1M rows before | 10M rows before |
|---|---|---|
| The new rows, picked by a range of ids | 5.6 (7.6) | 1.8 (3.2) |
| `since`, by a rising id | 5.0 (6.4) | 4.1 (5.5) |
| By episode and step, where the new rows begin an episode | 5.1 (8.1) | 4.1 (5.5) |
| By a key of 1,000 values, which every segment has | 41 (51) | 143 (209) |
| By id, since 100,000 rows came with known keys | 28 (33) | 35 (46) |
| The same by episode and step | 98 (110) | 122 (1,522) |

The target was 20 ms for a million new rows, whatever the table's size. Rising keys meet it, and keys that must be compared did not. [They have since got cheaper.](feature-speed.md#leaving-work-out) The one query of 1.5 s was not traced, and an earlier run's slowest took 129 ms.

## What is left

- A merge made all rows of the merged segment candidates, which we took to be rare. [H635](bugs/H635-since-compares-the-whole-table.md) showed that it is not, and has the remedy.
- Keys without order, such as UUIDs, lie within the bounds of every segment. Step 4 then looks them up in all of them.
- A filter with a subquery or a joined column is refused. To be right, the earlier test would need each other table's snapshot of that time, and no segment could be passed over once a label has changed.
