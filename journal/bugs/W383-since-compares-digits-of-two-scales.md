# W383: `since` compared the digits of two scales

**Found by** [a model tester](../checking-the-consent-again.md), at 7467272a, before `since` was released.

**How it showed.** After a decimal(9,2) became (12,3), `d >= 3` gave old rows as new, and `d = 0.2` hid a new one.

**Cause.** The earlier version got a filter and keys that were bound to today's schema, and only the columns' ids were compared.

**Fix.** A column counts as known to the earlier version only if [its signature](../column-signatures.md) is the same. Otherwise the query is refused with that reason.

**Twins.** The same check now covers changed defaults, texts and vectors. A join and a subquery bind each table by its own version, and were not examined at first.
A model that had not written the fix then tried promotions of `int` and `float`, and new scales in a list and in a struct, as filters and as keys. It also tried joins and subqueries between columns of two types or scales, and on the other table's snapshot from before such a change. Each answer was right, or a refusal with the reason.

**Test.** `test_digits_of_another_scale_are_not_compared` in `tests/test_since.py`.
