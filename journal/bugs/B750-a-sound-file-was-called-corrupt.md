# B750: a sound file was called corrupt

**Found by** a model tester, in release 0.6.0.

**How it showed.** Selecting a variant that DuckDB had shredded got `corrupt_file`, with the advice to remove the file from the table, which loses its rows. The web page selected variants at once, so it showed no row of such a table.

**Cause.** The reader had one kind of error for damage and for what it does not implement.

**Fix.** A shredded variant, an encrypted file and a file without field ids or a name mapping have an error of their own. It reaches clients as `type_mismatch`, with its cause.
An unknown encoding or codec, or a page's huge size, may as well be one damaged byte, so those stay `corrupt_file`. That error no longer advises to remove the file, but to restore or rewrite it.
The page leaves variants out until they are chosen. Shredded variants are still not read.

**Test.** `tests/test_variants.py`, and `test_a_table_with_a_shredded_variant_opens` in `tests/web/test_mistakes.py`.
