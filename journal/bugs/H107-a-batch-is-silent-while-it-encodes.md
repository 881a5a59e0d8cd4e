# H107: a batch is silent while it encodes, until its client gives up (open)

**Found by** a model tester, after the first fixes to bfd5146d.

**How it shows.** With an encoder that takes 80 ms for each input, a batch of 1,000 prompts or pictures never gets one answer, on any node. The client takes 62 s of silence for a dead node. Since the fix of H92, an encoder that answers 504 after a second has the same effect, so the error blames the node.

**Cause.** `answer_group` in `crates/query` awaits `with_vectors` for all 256 queries of a group before it runs any, and four groups share the encoder.

**Fix.** None has been tried. A query could run as soon as its own vector is there.

**Test.** `test_a_batch_is_not_silent_while_its_later_prompts_are_encoded` in `tests/test_prompts.py` is expected to fail.
