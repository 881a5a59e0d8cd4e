# H92: two damaged pictures failed a whole batch

**Found by** a model tester, at bfd5146d.

**How it showed.** 92 good pictures of 100 got `encoder_unavailable`.

**Cause.** The server missed Pillow's `SyntaxError` and hung up. The node gave any such failure to the rest of the batch.

**Fix.** The server refuses whatever cannot be decoded. A batch passes on only a missed deadline, and only to queries that may wait no longer.

**Cost.** An encoder that refuses connections is tried once for each prompt.

**Tests.** `test_a_prompt_that_fails_fails_no_other_of_its_batch` in `tests/test_prompts.py`, and `test_a_damaged_picture_is_refused`.
