# B755: `to_iceberg` saved a variant as a struct

**Found by** a model tester, in release 0.6.0.

**How it showed.** The new table silently had a struct of two binary fields in place of each variant.

**Cause.** PyIceberg has no such type, and drops the Arrow extension that marks it.

**Fix.** `to_iceberg` refuses a column that holds a variant at any depth, before it makes anything.

**Test.** `test_a_variant_is_not_saved_as_a_struct` in `tests/test_variants.py`.
