# W110: a release at an unbound address is forgotten

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** A name is kept and the index is altered. The name is released at an unbound address, and an engine sets it on the same snapshot before a planner has missed it. Once the metadata log has forgotten the release, the tag is searched with the old definition. The fix of [W97](W97-a-new-tag-gets-an-old-note-elsewhere.md) promises the new one or a refusal.

**Cause.** `Index::after` doubts a tag only if the forgotten removal was seen at a bound address, at the planner's or at its own. Any other passes for a clone's.

**Fix.** The engine's tag lacks the mark of `keep`, so it is not the kept one. Its trail through the metadata files shows when it was set, or it is refused. See [definitions](../definitions.md).

**Tests.** `test_a_tag_that_follows_a_release_at_an_unbound_address_never_has_the_old_definition`.
