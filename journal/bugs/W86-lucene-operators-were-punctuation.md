# W86: Lucene's operators were read as punctuation

**Found by** a model tester.

**How it showed.** `slipped~1`, `slipped^2` and `notes:slipped` were phrases of two tokens, and found nothing. `cup !slipped` found the opposite of what was meant.

**Fix.** Outside quotes they are refused, with what to write instead. A sign counts only where Lucene would take it for an operator on a word, a phrase or a group, so `stop!`, `~5` and `a != b` read as before.
A colon counts only after the name of one of the index's text columns, since notes are full of `12:30` and `error:E42`. The mode `any` has no grammar, and is unchanged.

**Cost.** `10~20` and `m^2` now need quotes.

**Tests.** `test_lucenes_operators_are_refused_with_a_hint` in `tests/test_text.py`, and the cases in `crates/segment/src/text/query.rs`.
