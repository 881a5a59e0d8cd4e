# H107: a batch was silent while it encoded, until its client gave up

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** With an encoder that takes 80 ms for each input, a batch of 1,000 prompts or pictures never got one answer. The client took 62 s of silence for a dead node. An encoder that answered 504 after a second had the same effect.

**Cause.** A group encoded all of its 256 queries before it ran any, and four groups shared the encoder.

**Fix.** A group runs whichever of its queries have their vectors, while the others are being encoded.

**Cost.** Queries with prompts fetch their rows in smaller lots, and so share fewer reads.

**Test.** `test_a_batch_is_not_silent_while_its_later_prompts_are_encoded` in `tests/test_prompts.py`.
