# B131: seven faults of the web page

**Found by** a model tester.

**How it showed.** A click on a facet called the encoder again. A second tick in Columns moved to the newest snapshot. A large transparent picture was searched on black. Copy as curl could not run with a large picture. A picture failed while Order named a column. The download promised the same order for an approximate ranking. Two sources of a vector got an error that named no box.

**Cause.** A click kept only the schema of the reading. A tick during a search started from the form. JPEG has no transparency. Linux limits an argument to 128 KiB. The order was not dropped.

**Fix.** A click keeps the encoded vector, and a tick the running search's snapshot. A picture is scaled on white. A large request is piped to curl. A picture drops an order by a column. The texts are corrected, and without an encoder the tooltip of Similar to says why Looks like is missing.

**The rest.** Another model tester found that on a tag, a click after a second sentence still called the encoder, and that a click after an alter gave other rows than were counted. A click now sends its result's whole reading, and only a link's reading outlasts a new search.

**Cost.** After a click, the page's address holds the vector. Scaled pictures were not tried with a real model, and the download's text and the tooltip have no test.

**Tests.** Six tests in `tests/web/test_prompts_and_clicks.py`, from `test_a_click_on_a_facet_keeps_the_sentences_vector` on.
