# B754: a follower encoded its prompt every second

**Found by** a model tester, in release 0.6.0.

**How it showed.** A follower of a prompt called the encoder in each round, also on an idle table. The command ended if the encoder was away for 3 s, and Python's follower took a changed model in mid-stream.

**Cause.** A vector comes back to a node only in a `reading`. That also fixes the schema, which a follower must not do, so none was sent.

**Fix.** A reading whose `schema_id` is -1 leaves the schema open, and both followers send the last vector in one. A node uses that vector only for the column that it was made for, so a follower still moves to a new first vector column.
Sending the vector as `values` lost, since it would search such a column with the old model's vector.

**Cost.** Nodes of 0.6.0 refuse that reading, so upgrade the nodes before the followers of prompts.

**Test.** `test_a_prompt_is_encoded_once_even_if_the_table_gains_a_column` in `tests/test_followers.py`.
