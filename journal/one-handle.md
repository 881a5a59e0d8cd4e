# One handle on what a request reads

## The problem

A design review of release 0.5.0 found recovery from a lost version written five times: for a first page, a later page, a batch, `mine` and a subquery. Each also chose for itself when to ask for a pin and how to word an expiry.
The flag `as_written` travelled beside the version through most of the coordinator, and any stage could pair a version with the wrong schema. `since` and `join` would each have added another copy.

## The design

- A `View` is a version with the schema that names its columns. Stages ask it for the schema and the indexed columns, and no longer see the flag.
- A `Source` is a view with its table, the ref that named it and its staleness. `Wanted::open` finds one, and `Origin::resume` finds that of a cursor again. It has the one `recover`, `keep` and `refusal`.
- A subquery's `Side` is a source and the choice that it was found for.

Two ways to go on remain, because they promise different things. `Source::recover` stays with the same rows and the same meaning, as work that has answered must. `Wanted::reopen` is for a first page, which may start again on any version that meets the request.

A repeat used to be tried again by its kept names in a loop of its own. That is now the second try of [B282](bugs/B282-a-node-that-is-behind-refuses-a-repeat.md).

## What was considered

| Option | Why not |
|---|---|
| A loop in `Source` that takes the work as a closure | Each caller has other work around its try, such as renewing pins or sharing the successor with a batch's other queries. One call in a plain loop is shorter |
| To store an `Origin` in each source | Its digest of the columns would be computed for every query, and only cursors need it |
| To let a first page use `recover` too | After an alter it would refuse a query that can be answered |

The change removed 873 lines and added 763. The encodings of cursors and of a batch's `resume` stayed as they were.
