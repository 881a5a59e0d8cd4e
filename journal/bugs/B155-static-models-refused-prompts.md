# B155: the shipped encoder refused every prompt for a static model

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** With a model that begins with `StaticEmbedding`, `BoW` or `WordEmbeddings`, every prompt got 424.

**Cause.** The fix of S34 passed each prompt as `{"text": …}`, which those modules do not take.

**Fix.** A model of text alone gets the bare string, which Sentence Transformers never takes for an address or a path there.

**Cost.** None. A `Router` that joins a static module with one for pictures still gets `{"text": …}`, and was not tried.

**Test.** `test_a_static_model_takes_prompts` in `tests/test_encoder_inputs.py`.
