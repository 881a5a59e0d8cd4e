# W231: a kept name joined the newest labels

**Found by** a model's review of release 0.5.0, by reading.

**How it showed.** `search --keep NAME` tagged the searched table and each table of its subqueries. The same query with `--ref NAME` then read the kept frames, but the labels of today.

**Cause.** A `ref` chose only the searched table's snapshot, while `as_of` held for every table. The command printed the `--side-snapshot` that was needed, and nothing enforced it.

**Options.** Refusing every subquery under a `ref` whose table lacks that name would end the documented use of new labels on kept frames. Resolving the name in each client would have left HTTP and the web page wrong.

**Fix.** A node reads a subquery's table by the request's `ref` if that table has one of the name, and at its head only if the catalog shows that it has none. Any other outcome is a refusal, such as a tag that is older than the index or a kept name whose tag was lost. That costs one more look-up for each table under a `ref`.

**Twins.**

- Python remembers the newest snapshot of each subquery's table, and would have asked for it in place of the kept one. It now asks whether the table has the ref first. The client of 0.5.0 still does that, so it must be upgraded.
- `--repeat FILE --ref NAME` kept the file's labels if the name was on the file's own frames, although the name had other labels.
- `--keep` set the searched table's tag first, so a failure could leave a name without its labels. That tag now comes last.
- A kept name whose tag an engine had removed looked like a name that never was. It now says that its tag was lost.

**Tests.** `test_a_kept_name_reads_the_labels_that_were_kept_with_it` in `tests/test_subqueries.py` goes through HTTP, both commands and Python.
