# W22: the web page showed or saved something else than it named

**Found by** a model tester in Chromium, at release 0.3.0.

**How it showed.** The download dialog outlived Back and saved another search. Unsent text looked applied, the snapshot box said "newest" over older results, and the summary's time picked the snapshot before. CSV had `'-1.50`, and facet values of bytes or large floats found nothing.

**Cause.** Parts of the page kept state that a new search did not reset. Values were written by their JSON type, and not by their column's.

**Fix.** A new search closes the dialogs. A box is marked as soon as it is left, an empty snapshot box falls back to the snapshot that was searched, a link names its snapshot in that box, and times keep their milliseconds. CSV cells and filters go by the column's type. A snapshot that is gone offers no download or copy.

**Twins.** Years with a sign had the same fault in CSV and in facets by day. A page that arrived after Back and Forward was counted in copied code, but not shown.

**Cost.** None.

**Tests.** `tests/web/test_staying_true.py`.
