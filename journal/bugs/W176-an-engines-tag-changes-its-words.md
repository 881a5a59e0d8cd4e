# W176: an engine's tag changes its words with a new index

**Found by** a model tester, at 3157ef9e.

**How it showed.** An engine's tag on the head matched 100 rows. After `index drop` and `index create` with `--stem`, the same query on that tag matched 300, with no warning. The same change by an alter gets the tag refused, as promised.

**Cause.** `TagReader::tag` asks `may_be_of_another_index` only if the tag bears a mark. So W151 was fixed for kept names alone.

**Fix.** It is open, and no fix has been tried.

**Test.** `test_an_engines_tag_does_not_take_the_words_of_a_new_index` in `tests/changes/test_open_bindings.py` is expected to fail.
