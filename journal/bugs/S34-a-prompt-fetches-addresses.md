# S34: a prompt made the shipped encoder fetch addresses and files

**Found by** a model tester, at bfd5146d.

**How it showed.** With a model like CLIP, a prompt that ended in `.png` was fetched or read, and ranked as that picture.

**Cause.** Sentence Transformers guesses the kind of a bare string.

**Fix.** The server passes each prompt as `{"text": …}`. The extra `encoder` now asks for release 6.4, which the tests use too.

**Test.** `test_a_prompt_that_names_a_picture_stays_text` in `tests/test_encoder_inputs.py`.
