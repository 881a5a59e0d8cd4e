# B85: clicks on the web page that missed, and missing hints

**Found by** a model tester, in a browser.

**Causes and fixes.**

- A note and a button appeared between the press and the release of a click, and moved the page. Both now have their room at all times.
- The second half of a double click acted on the new result. Buttons in a result now ignore it.
- A link to an expired snapshot was copied without a warning. The page now checks the snapshot after each copy.
- Unticking a column searched the newest snapshot. It now stays on the one on show, and Escape closes that menu.
- A fused search, an unquoted date and `= null` now each get a hint.

**Tests.** `tests/web/test_prompts_and_clicks.py`.
