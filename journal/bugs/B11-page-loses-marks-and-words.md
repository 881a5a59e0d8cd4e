# B11: the web page lost marks, words and fusion

**Found by** a model tester in Chromium, at release 0.3.0.

**How it showed.** A double click lost the marks, and a click during a search undid it. Retyping the words turned fusion off, and a tag of digits was taken for an id.

**Cause.** Each click started a search from the result on show, also when another search had been sent since. The order was read from a list that no longer offered it.

**Fix.** The result takes no clicks while a search runs. The order that was searched returns when it fits again. A known tag goes before an id.
One test asserted that such a click replaces the typed words. It now asserts that the click neither undoes the search nor mixes with it.

**Twins.** Errors no longer name a place in the hidden request, a date with a month's name is read as a time, and the arrow keys reach every snapshot.

**Cost.** A slow search blocks clicks on the old result. The form stays usable.

**Tests.** `tests/web/test_staying_true.py`.
