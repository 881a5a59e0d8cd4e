# H9: one request within the limits aborted a node

**Found by** a model tester under stress, at release 0.3.0.

**How it showed.** A long subquery, a long filter after a comment with an apostrophe, a long facet, many `LIKE` patterns, or a list in the place of `limit` took gigabytes.

| Cause | Fix |
|---|---|
| A subquery was parsed before it was refused, at kilobytes for each part | No word after a parenthesis starts one |
| Two copies of the count of marks took every apostrophe for a string's | One function counts them for the limit and for the reservation. A property test holds it to the tokenizer |
| Facets were parsed with no reservation | They count like filters |
| Each `_` of a pattern became kilobytes of a regular expression | Patterns are matched as they are, stretch by stretch |
| A field was read as any JSON value before its type was checked | A list or an object is refused unread, and every list of names stops at its limit |

**Twins.** Strings with no mark between them hid their tokens too. So did `VALUES` in the place of `SELECT`, and a list as a snapshot's id. An error no longer quotes more than 1,000 bytes.

A tester of the fix found two faults in it, both mended: `_` after `%` was walked again from every character, and `DATE'…'` made all later strings count as marks.

**Cost.** A pattern with `_` between letters can take the product of its length and the value's in the worst case. Nodes send each other patterns in a new form. After a comment, marks inside strings count towards the limit.

**Tests.** `tests/test_costly_requests.py`, and the property tests in `filter/pattern.rs` and `filter/sql/size.rs`.
