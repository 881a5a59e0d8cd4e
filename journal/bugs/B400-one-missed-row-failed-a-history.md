# B400: One missed row could fail a history (a fault of the tests)

**How it showed.** The history of the large table failed once, and all that was kept is `assert {'3. equal to...999999999999]} == {}`. Only a kind's low recall has a float as its example. Which kind it was is unknown, so the cause below is the likeliest one, and is not proven for that run.

**Cause.** The checker averaged the recall of pages, and failed a kind of 20 pages that had lost more than one page's worth.

- A page of one hit weighed as much as a page of ten.
- A row that one page had missed counted again on every later page that still lacked it. So one row could cost a page of one hit its whole worth twice, which recorded searches did.
- The mean was a sum of floats, so a recall of exactly 0.95 could be too low.

The later pages that ask for `explain` are a kind of only about 28 pages.

| What was measured, on the same table of 160,000 rows | Result |
|---|---|
| Twelve runs of the test's history, with 18,871 vector answers | None failed. The lowest recall of a kind was 0.984, and no answer had missed more than two rows of ten or one of three |
| Two runs with ten times the paging | None failed. Five pages of one hit had a recall of 0 |
| 12,102 searches without faults, of up to 12 pages | First pages had 0.997 or more with a limit of 1, 3 or 10, and fifth pages 0.987 or more. With a limit of 1, 28 of 6,052 searches lost two to five pages |
| About 9,000 searches with `distinct_by`, fusion or `max_distance` | None was under 0.9 |
| 30,000 runs' later pages, drawn from those 12,102 searches | The old rule failed 27. One of those means ended in twelve nines, as did the failure's |

**Wrong guess.** The changes to the vector stages and to merges were suspected of a wrong answer under faults. No run showed one.

**Fix.** A page now answers for the rows by which it raises the number missing from the whole ranking so far. It weighs as much as its hits, up to ten, and the sums are fractions.
For first pages of ten hits or more, the rule is the same as before. Shorter pages are also judged together, as a kind of their own. That is stricter than before, when all pages of one hit could have been wrong, since they are a thirtieth of each kind.

That left too few pages of one hit to judge, so the large table's history now asks for more ([B661](B661-eased-fault-tests.md)).

A failed history now says in one line what was broken, by which request, and which pages missed most.

**Twins.** `audit` judges only first pages of ten hits, `promises` counts hits, and `check_queries` keeps limits apart and asks more when in doubt.

**Tests.** `test_one_missed_row_is_no_low_recall_however_it_is_paged` and `test_a_recall_of_just_the_promise_is_enough`. Three more in `tests/history/test_history.py` plant a low recall in first pages, later pages and short pages.
