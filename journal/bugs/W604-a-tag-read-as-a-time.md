# W604: a tag that was named after a day was read as a time

**Found by** a model tester, in release 0.6.0.

**How it showed.** `--since 2027-01-10` read that midnight's head and gave 13 rows in place of 3, although a kept tag had that name.

**Cause.** The command guessed the kind from the text alone. `--side-snapshot` did the same with a tag of digits.

**Fix.** Both flags ask the table first, and a tag or branch of that name wins. One that is not kept is an error, and no reason to guess. A time can always be spelled in another way.
The web page already looks at the table's tags first. HTTP and Python name the kind, so they do not guess.

The first fix asked the catalog about ids too, so a second tester found that they no longer outlasted its outage. A number is now looked up among the tags that the node knows. One that it overlooks is refused as an unknown id.

**Cost.** One more request, if the text looks like an id or a time.

**Test.** `test_a_tag_goes_before_a_time_or_an_id` in `tests/test_since.py`.
