# Giving what DuckDB gives

## Problem

Filters must equal a scan in DuckDB, whose casts and null rules are easy to get almost right.

## Choice

All of SQL is settled once, when the filter is parsed. The binder asks for the rows in which an expression is true, or
false, which carries `NOT` down to the comparisons. There each literal becomes the range of the column's keys that equal
it. Segments see only ranges and set algebra. The alternative, a true set and a false set for each node in each segment,
doubles the work on the hot path and was not built.

`tests/filter_sql/record.py` generates filters over edge values of every type, and records DuckDB 2.0.1's true, false or
null for each row. 2,500 cases are checked in. Before functions were added, a run of 12,000 with another seed agreed in every row.

## Wrong guesses that the comparison caught

| Guess | What DuckDB does | Now |
|---|---|---|
| A long decimal literal is cast to a float by dividing its digits | it rounds once, to the nearest | the same. Only a run of random 22- and 25-place literals showed this; two are now among the edge values |
| `list_contains(list, NULL)` is null | false for an empty list | refused, since it can never be true |
| `TIMESTAMP_NS` with `TIMESTAMPTZ` compares with a zone | without one | the same |

A `timestamp` column ignores the offset in `'…+09:00'`, while a `timestamptz` column applies it. That surprises, but it
is DuckDB's answer.

Where DuckDB fails, such as on a quoted number beyond the column's type, we may answer. Where it would cast the column,
as in `model = 7`, we refuse.

## Functions of a column

The index holds only a column's own keys. One option was to index common functions too, such as the lower-case form of each string.
That costs space and a format change for every function, so it was not built. Instead an expression is a column and a chain of functions
from key to key. Those that keep the order of keys (`date_trunc`, `::DATE`, adding days, a map's entry) move the edges of the ranges, and
cost nothing more. The others are applied to each distinct key. On 10M rows that takes 2 ms of CPU for `ILIKE` on a label, and 430 ms for
`%` on a unique id. The same functions fold constants and give facets their values.

A map is indexed like a list whose elements are its key followed by its value, in bytes that sort as the value does. That needed no new part.

| Guess | What DuckDB does | Now |
|---|---|---|
| `upper` is Rust's `to_uppercase` | it maps each letter to one letter, so `ß` becomes `ẞ` | the same. A comparison over all code points found 28 such letters |
| A nanosecond timestamp is cut to its day | without a zone, it is first rounded to a microsecond | the same |
| DuckDB is always right | its optimizer lets 1 March through `date_trunc('hour', day) > DATE '2025-03-01 9:00'` | the cases are recorded with that rewrite turned off |

## Long filters

sqlparser builds a chain of `OR` as a tree as deep as the chain is long, and dropping it recurses. Its own depth limit
does not count chains. Parsing therefore runs on a stack that is sized from the number of tokens. A chain of 100,000
equalities becomes one list of ranges.
