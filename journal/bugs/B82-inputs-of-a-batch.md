# B82: Python's `batch` raised raw exceptions, and an empty batch had no columns

**Found by** a model tester.

**Cause.** It converted a whole data frame to Arrow, took a single column for a table, and took any other items for dictionaries.
Both clients took a batch's columns from its answers.

**Fix.** Only the keys of a data frame are converted. Any sequence of vectors is a batch, and other items get `BadRequest` with the forms that work.
A batch without answers asks for its columns by a search of no hits.

**Test.** `tests/client/test_batch_inputs.py`.
