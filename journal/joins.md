# Columns of another table

## The problem

LeRobot keeps a frame's task, site and video in a table of episodes. A model that tried release 0.5.0 as a robotics engineer could filter by that table with a subquery, but could neither show its columns nor group by them, and `count(DISTINCT …)` was refused.

## The design

A request is bound to a wider schema, in which each joined table is a struct with its own range of field ids. So the binder needed no change, and every function and test of a column works on a joined one, lists included.
No segment of the searched table has those fields, so each use becomes one of the key:

| Use | Becomes |
|---|---|
| A test | Each largest part of a condition that tests one joined table runs there, and gives a list of keys, as a subquery does. A row without a partner has nulls. If nulls pass, the keys that fail are listed instead |
| A sum, a mean or an extreme of numbers | A list gives each key its number, and the segments measure that ([B652](bugs/B652-aggregates-over-joins-are-refused.md)) |
| A group, a facet, or any other aggregate | Keys with equal values form a class, and a list gives each key its class. The segments group by that, and the coordinator turns the classes into values |
| A selected column | The hits' keys are fetched with their rows, and looked up in the other table by one more query |

The values by key are cached under the other table's live rows, each row's class under the list, and the groups as any tally is.

**Keys that repeat** are found by counting the whole other table's rows and distinct keys, once for each state of it. To check only the keys that a query meets would be cheaper for a large table, but a test's list of keys cannot show a repeat, and the same join would work or fail by the hits.

## Figures

One node's CPU time in ms, by `tests/time_joins.py`: the median of seven warm queries, with the slowest in brackets. It was the development build, on three cores that other work shared. The table has no vectors, and a further 1M rows were appended to it. An episode has 200 rows, and the same `site` is a column of both tables.

| Query | 2M rows, own column | Joined | 11M rows, own column | Joined |
|---|---|---|---|---|
| A count with a test of `site` | 4.1 (4.6) | 3.8 (9.9) | 8.2 (16) | 6.5 (7.2) |
| Ten hits by `order_by`, with one more column | 5.2 (10) | 7.4 (8.2) | 12 (12) | 14 (24) |
| A facet of `site` | 4.3 (4.9) | 24 (26) | 9.8 (15) | 82 (93) |

These are of the first design, which grouped the searched table by the key itself. That cost about 1.5 µs for each key that matched, or six to eight times a facet's time, where the target was twice. [Classes](feature-speed.md#leaving-work-out) removed that cost.

`count(DISTINCT episode)` by site took 18 and 54 ms, where `count(*)` took 4.9 and 14, and a facet with the hashed `groups` of `distinct_by` took 17 and 59.

## What was considered

| Option | Why not |
|---|---|
| To rewrite `ep.x = 1` as a subquery in the text | It needs a second parser of conditions, and is wrong for rows without a partner under `NOT` and `IS NULL` |
| To send the map from keys to values to the segments, as one more function of an expression | The groups would be as few as the answer's, which is faster. But a function cannot yet give null or several values, nor read two columns, so every path of facets and groups would change. A class is one number whatever it stands for, and so is only one more part of a group's key |
| One list of keys and one count for each value | It suits only columns with few values |
| To copy the columns into the searched table's index | An answer would no longer match one snapshot of each table |

## Distinct values

`count(DISTINCT x)` keeps each group's values themselves. The `groups` of `distinct_by` are hashes of 64 bits, which would have been smaller, but not exact. Within a segment a value is its rank, and a run of equal rows costs one look-up.
To group by `x` as well would have needed no new measure, but meets the limit of 100,000 groups.
