# W68: a root of 0.1.0 that is lost before the rebuild takes its definition along

**Found by** the author of the fix of W62. **It is open.**

**How it shows.** A tag from before an alter under 0.1.0 is answered by the present definition.

**Cause.** Format 1 kept an earlier definition only in the roots of its versions, and in metadata files that the table may have deleted. A lost root is built again with the present one. No fix was tried.

**Test.** `test_a_tag_keeps_its_definition_when_its_root_of_format_1_is_lost`, which is expected to fail.
