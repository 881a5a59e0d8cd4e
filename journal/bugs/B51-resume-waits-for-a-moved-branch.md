# B51: a batch on a branch could not be resumed while the branch's new head lacked a version

**Found by** a model tester of histories.

**How it showed.** A batch began on `ref: main`, which then moved to a snapshot that was not indexed. Each `resume` got `index_behind`, although the batch's own snapshot was served.

**Cause.** The name is tried first, since a tag may keep another definition than its snapshot's id gives. Only a name that was gone led on to the id.

**Fix.** Any failure of the name leads on to the id, also for a cursor whose version was replaced. If the id gives no version of the same meaning, the name's failure stands, since it may pass.

**Test.** `test_a_batch_is_resumed_although_its_branch_has_moved_past_the_index` in `tests/changes/test_long_work.py`.
