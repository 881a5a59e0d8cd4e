# B185: `to_iceberg` refused a null struct with required fields

**Found by** a model tester, at b7e88470.

**How it showed.** An optional `pose` with a required number `x` gave `ArrowInvalid`.

**Cause.** A node's answer has nulls in the fields of a null struct, and Arrow's cast refuses those.

**Fix.** The rows are cast with every field optional, and are then read back with the table's schema. Times in nanoseconds are still refused, by PyIceberg, and the docs now say so.

**Test.** `test_a_saved_set_keeps_a_null_struct_with_required_fields`, which fails without the fix.
