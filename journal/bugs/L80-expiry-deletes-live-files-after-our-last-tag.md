# L80: Java's expiry deletes live files once lakepin's last tag is gone

**Found by** a model tester, at 4bd9173f, with Trino 434. Release 0.4.0 has it too.

**How it showed.** The guard aged out after a day without commits, and that expiry deleted the files of 225 of 400 live rows, on two tables in three. After an expiry, `index drop` and another expiry, 75 rows were gone.

**Cause.** It is apache/iceberg#13568, which only a second ref sets off. `RemoveSnapshots` cleans up incrementally if the table has one ref when it is read again after the expiry's commit.
That clean-up deletes the files which an expired snapshot added, if their manifest is obsolete and the snapshot is no ancestor of the head. It finds the ancestors by their parents, so a gap hides the older ones. The versions that were tested also take any ref from before the expiry for the head.
The first two steps were checked against Iceberg's source. The last rests on the tester's reading and runs.

**Fix.** By default lakepin [sets no tag](../commits-by-consent.md). Where it has set some, the last ones never go by age, and never by its hand while a snapshot lies behind a gap.

- The guard has an endless age. When commits end, two endless tags take its place, on its own snapshot.
- Only `--remove-guard` removes those, by which the operator says that no expiry runs. It refuses while there is a gap.
- The guards of 0.4.0 and bfd5146d age out after a day, so merely ending the commits would have caused this loss on all their tables. New indexers therefore do not take such an index until the operator has chosen.
  Once no earlier indexer renews the guard, nodes refuse the table, and `doctor` fails on it.

**What is left** is a limit. The tag's age is in the table's metadata, and an expiry reads nothing else, so only a commit changes the outcome. If the operator never chooses, lakepin can only refuse.
A table whose tags an engine has removed may have a gap already. So each message that advises to remove a tag with an engine, such as that of a release without commits, first asks for two tags on the head.

**Tests.** `tests/formats/test_choosing_commits.py` upgrades indexes of three releases. `test_after_off_no_expiry_of_trino_434_deletes_a_live_file` runs the real Trino, and `tests/catalogs/test_last_tag.py` has the gaps.

## What failed before

A model tester found four faults in the first check for gaps, with Trino. Each cost 75 rows.

| Cause | Fix |
|---|---|
| A summary whose totals equalled its additions ruled a gap out, but iceberg-rust 0.6 to 0.9 writes such totals on every append | No summary counts |
| On format 1, a writer's fast clock made a snapshot behind a gap seem newer | Only sequence numbers count, so any snapshot without a ref may lie behind a gap there |
| Two releases, or a release and a drop, each counted on the other's tag | Such a commit asserts the tags that stay |
| After a replace there was no `main`, so a kept tag was left as the only ref, with a gap behind it | Without `main`, each ref counts as a head |

A planner once replaced an ageing guard unasked, beside an [old Java writer](L60-commits-make-old-trino-lose-rows.md), while the head had too few manifests for a merge. That commit undid half of a `DELETE` of Trino 434.
Release 0.5.0 then withheld it, and so let the guard age wherever it made no commits.
