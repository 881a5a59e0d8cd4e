# W229: some fields of a request were ignored

**Found by** a model that tried the product as a new user, at bb048b95.

**How it showed.** `aggregates` beside `distinct_by` covered all rows. One long failed episode of four gave a failure rate of 0.88.

**Cause.** Each stage read the fields that it needed, and four places refused the few pairs that someone had thought of. Nothing asked what a new field means beside the others.

**Fix.** `api/pairs.rs` holds every rule on pairs for search, batches and `mine`, and runs before a request reads anything. What a field asks for holds in the answer, or the request is refused.

| For aggregates beside `distinct_by` | Why it won or lost |
|---|---|
| Aggregate each value's best row | The figure would depend on the ranking, which is approximate, and no longer cover the rows that `count` counts |
| Add `groups`, as facets do | The rate would still be 0.88 |
| Refuse, and name `group_by` | Chosen |

**Twins.** These were ignored too, and are now refused:

- `order_by` beside `group_by` with `limit` 0.
- `"priority": "normal"` for work that is always bulk.
- A `max_staleness_ms` below a minute beside a named snapshot, if no subquery reads a head.
- Another `now` beside a cursor, and another `now`, `snapshot` or a stricter bound beside `resume`.
- A choice beside an `id` in `side_snapshots`, a field of `mine` that comes twice, and parameters in the URL.

**What is not refused.** A field may ask for what holds anyway, such as `exact` without a vector or `now` without `now()`. It may permit what is not needed, as `allow_partial` does in `mine`. A request with a `cursor` or a `reading` may keep the `max_staleness_ms` that chose its snapshot, which is not judged again. To refuse these would break programs that send the same fields with every query, and would change no answer.

The clients ignored arguments of their own, which are [W261](W261-clients-ignored-arguments.md).

**Tests.** `tests/test_field_pairs.py` sends every ordered pair of fields through each route. Leaving the first out must change the answer, unless the pair is refused or listed as moot. It fails for a field of the OpenAPI document that it lacks. Its fixed cases fail without the fix.
