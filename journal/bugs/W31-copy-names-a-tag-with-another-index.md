# W31: the page's copies named a tag with another index

**Found by** a model that tested the page in Chromium.

**How it showed.** After `keep` and `index alter`, a copied link gave other hits than the page, and copied code was refused.

**Cause.** A copy named any tag of the snapshot, although a tag keeps the index definition of its time.

**Fix.** The page first sends its request and its `reading` to the tag, for no hits. A copy names the tag only if that is answered, and otherwise the snapshot's id.

**Cost.** One more request for a search on a snapshot that has a tag.

**Test.** `test_a_copy_names_no_tag_that_has_another_index` in `tests/web/test_staying_true.py`.
