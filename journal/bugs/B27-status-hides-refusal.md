# B27: the status of a refused table showed no error

**Found by** a model, by reading.

**How it showed.** A table whose files got every query a 403 was up to date in its status and on the web page.

**Cause.** Only queries compared a version's files with the table's folders.

**Fix.** The status does too, and gives the refusal as its `error`.

**Cost.** None, since both share the verdict.

**Test.** `test_a_copy_under_a_tables_old_name_is_not_taken_for_the_original` in `tests/test_confinement.py`.
