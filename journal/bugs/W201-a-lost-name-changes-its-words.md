# W201: a lost name changes its words when it is kept again (open)

**Found by** a model tester, at ba7b423d.

**How it shows.** After `keep`, an alter with `--stem`, the loss of the tag and another `keep`, 100 hits became 300.

**Cause.** `note_for` takes the snapshot's present definition if the ref is missing, although the registry has the lost name's note.

**Fix.** For a name among `lost_tags`, taking its kept or marked note passed the test below and the tester's script. It is not in the code, since three scenarios demand the present definition and must first be replaced:
`a_kept_name_keeps_its_definition`, `a_name_that_is_kept_anew_at_an_unbound_address_changes_only_in_that_catalog` and the model in `tag_histories.rs`.

**Test.** `test_a_lost_name_is_kept_again_with_its_own_words` is expected to fail.
