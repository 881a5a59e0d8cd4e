# W91: Lucene's wildcard and ranges are read as punctuation

**Found by** a model tester, in the fix of [W86](W86-lucene-operators-were-punctuation.md).

**How it shows.** `sl?pped`, `[cup TO mug]` and `{a TO z}` silently find nothing. So does `/sl.pped/`, which may be a path.

**Cause.** The fix lists the operators that it refuses, and these are not among them.

**Fix.** Each of Lucene's special characters, `+ - && || ! ( ) { } [ ] ^ " ~ * ? : \ /`, now either means the same here or is refused in its usual form. That adds wildcards, ranges, comparisons, regular expressions, escapes, and a `+` beside an `OR`.
Two stay punctuation, because typed text is full of them: a `?` that ends a word, and a colon after anything but a text column's name.

**Cost.** `/tmp/` and `page?id=3` now need quotes.

**Tests.** `test_lucenes_wildcards_and_ranges_are_refused_too`, and the cases in `crates/segment/src/text/query.rs`.
