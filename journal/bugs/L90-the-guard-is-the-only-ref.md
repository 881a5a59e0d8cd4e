# L90: the guard is a table's only ref

**Found by** a model tester, at f4522167, with Trino 434 on Iceberg's REST catalog.

**How it showed.** A table was replaced by an empty one. The next expiry deleted data files of a snapshot that it retained, so undoing the replace gave an unreadable table. It also happened with the guard that `index drop` leaves.

**Cause.** Such a replace removes `main`. Any single ref sets off the clean-up of [L80](L80-expiry-deletes-live-files-after-our-last-tag.md), and our guard was that ref. A table with no ref is safe.

**Fix.** By default lakepin [sets no tag](../commits-by-consent.md), and `keep` sets none either. With the consent, no engine has the defect. When commits end, the guard becomes two tags, so that neither is ever alone.
New indexers do not take an index of 0.5.0 until the operator has chosen, since its lone guard would otherwise stay.

**What is left** is a limit: a false consent can cost rows, as in [L81](L81-the-guard-moves-during-an-expiry.md).

**Tests.** `test_a_replace_leaves_no_tag_of_ours_as_the_only_ref` in `tests/catalogs/test_last_tag.py`, and `tests/formats/test_choosing_commits.py`.

**What failed before.** In 0.5.0 a planner added an anchor once `main` had gone. That left the guard alone until its commit, and for good while no indexer ran. A model tester also found that `keep` made the only ref
once the planner had removed all our tags, which cost a retained snapshot 100 of 500 rows.
