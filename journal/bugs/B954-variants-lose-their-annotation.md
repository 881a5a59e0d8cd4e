# B954: Parquet exports write a variant as a plain struct

**Found by** a model tester, at 79f52bf0, who saw it once and ran no control. It is open.

**How it shows.** Both clients write a variant without Parquet's annotation, so DuckDB reads a struct of two blobs. No fix has been tried.

**Test.** None.
