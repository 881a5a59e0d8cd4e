# Giving what DuckDB gives

## Problem

Filters must equal a scan in DuckDB, whose casts and null rules are easy to get almost right.

## Choice

All of SQL is settled once, when the filter is parsed. The binder asks for the rows in which an expression is true, or
false, which carries `NOT` down to the comparisons. There each literal becomes the range of the column's keys that equal
it. Segments see only ranges and set algebra. The alternative, a true set and a false set for each node in each segment,
doubles the work on the hot path and was not built.

`tests/filter_sql/record.py` generates filters over edge values of every type, and records DuckDB 2.0.1's true, false or
null for each row. 1,500 cases are checked in. A run of 12,000 with another seed agreed in every row.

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

## Long filters

sqlparser builds a chain of `OR` as a tree as deep as the chain is long, and dropping it recurses. Its own depth limit
does not count chains. Parsing therefore runs on a stack that is sized from the number of tokens. A chain of 100,000
equalities becomes one list of ranges.
