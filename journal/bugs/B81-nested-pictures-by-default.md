# B81: the default `select` returned pictures and vectors inside structs

**Found by** a model tester. Hugging Face keeps every picture and sound in such a struct, so ten hits took megabytes.

**Cause.** Only each column's outer type was tested.

**Fix.** The test goes to any depth. A struct or a list of structs that holds such a value gives its other fields, by their dotted names.

**Test.** `test_the_default_columns_hold_no_picture_or_vector_at_any_depth`.
