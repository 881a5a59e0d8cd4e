# B232: the web page hid an error, or gave no hint

**Found by** a model that tried the page in Chromium, at 375 × 553.

| How it showed | Fix |
|---|---|
| A filter's error lay below a small phone's screen, since the form alone fills it | The error sticks to the lower edge too, and the page scrolls its box clear of it |
| A link that was cut short showed the JSON parser's error, at times without a form | All three parts of an address that hold JSON say that the link is incomplete, and offer the newest snapshot |
| A distance that nothing can meet gave only "Nothing matches" | The page names the distance as a cause, and says if the metric has none so low |
| `yesterday` was a missing tag in the Snapshot box, and a wrong value in a filter | The box says how to write a time, and a filter's error shows `now() - INTERVAL 1 DAY` |

**Tests.** The last three of `tests/web/test_page.py`.
