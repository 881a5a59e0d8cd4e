# H80: long texts and waiting pictures aborted nodes

**Found by** model testers, at bfd5146d.

**How it showed.** Under the documented `ulimit -d`, nodes aborted for `min` and `max` of an 8 kB text in 100,000 groups, for a million windows by a 4 kB text, and for 13,000 small pictures that waited for an encoder. Large pictures that waited got the same client's other large queries refused.

**Cause.** Each group and each window got a copy of its text, which nothing charged. A tally was encoded and decoded before that was charged. Pictures wait before admission, where small bodies counted nowhere and large ones held the memory of all large bodies.

**Fix.**

- A segment measures extremes by their ranks, and copies the texts only once their length is charged. Keys are charged by each group's own length, where the last group's stood for all. The charge follows an extreme that is replaced, and covers the encoded tally and the escapes of JSON.
- Windows share one copy of each key, which is charged on the leaf and on the coordinator. Long keys make the lots of clips smaller.
- A request that needs an encoder moves to a pool of its own once it is read, and counts as at least 64 KiB there. It is no longer copied before it waits.

**Cost.** Some large aggregates of texts that used to fit are now refused. One client may have 3,072 prompts or 192 MiB of pictures in flight on a node. All encoders share the pool, so a client that fills it for one is refused for the others too. A batch's queries are scanned once more.

**Test.** `test_extremes_of_long_texts_are_refused_before_they_are_copied`, `test_windows_by_a_long_text_hold_each_text_once`, `test_pictures_that_wait_are_limited_and_leave_room_for_other_large_requests` and `even_small_prompts_count_and_leave_room_for_other_requests`.
