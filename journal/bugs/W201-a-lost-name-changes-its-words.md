# W201: a lost name changed its words when it was kept again (partly open)

**Found by** a model tester, at ba7b423d.

**How it showed.** After `keep`, an alter with `--stem`, the loss of the tag and another `keep`, 100 hits became 300.

**Cause.** `note_for` took the snapshot's present definition if the ref was missing, although the registry has the lost name's note.

**Fix.** A name among `lost_tags` takes that note (`lost_note` in `commands/keep.rs`), and a planner builds its version again if that has gone.
Only a bound address notes which of a name's tags was kept last. If another address is involved, every note that `keep` has made for that name and snapshot must have one definition.
After a release at such an address, that must also be the present one, since a clone's release cannot always be told from the table's own. Otherwise `keep` refuses until the name is released.

**Cost.** A lost name needs `--release` to get the present definition.

**Tests.** `test_a_lost_name_is_kept_again_with_its_own_words` and `a_lost_name_that_has_had_two_definitions_gets_the_last_or_is_refused` fail on the code before.
Three scenarios demanded the present definition for a lost name. They now demand its own, and the present one after a release:
`a_kept_name_keeps_its_definition`, `a_name_that_is_kept_anew_at_an_unbound_address_changes_only_in_that_catalog` and the model in `tag_histories.rs`.
One case of `test_what_an_unbound_address_did_to_a_name_does_not_spoil_a_later_keep` has such a release. It now expects the refusal, and keeps the name once an engine has set it.

**A twin that is open.** A model tester found that the words still change if the tag is there without its mark, after a restore or because an engine has set it anew. `note_for` looks for the lost note only if the ref is missing. No fix has been tried.
`test_a_kept_name_that_an_engine_has_set_anew_is_kept_again_with_its_own_words` is expected to fail. The fix also caused [B227](B227-search-keeps-a-lost-name-and-fails.md).

That tester judged the model in `tag_histories.rs` slightly weaker, since it asks `lost_tags` what to expect. The changed Python test no longer shows that `keep` alone works after an unbound release. The other two are as strict.
