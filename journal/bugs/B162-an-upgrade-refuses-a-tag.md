# B162: an upgrade refused a tag that was served before

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, at 3157ef9e.

**How it showed.** Two kinds of tag that bfd5146d serves got 404 from new nodes, although the changelog says that earlier tags keep their definitions. One is an engine's tag that was set on the head, removed after an alter and set again. The other is a kept name that an engine has moved together with its maximum age, even if no alter ever ran.

**Cause.** For the first, `TagReader::tag` demanded that all notes have the same definition, and also counted those that the old indexer had marked as gone. For the second, a mark that matched no note on the tag's snapshot counted as another index's.

**Fix.** A note whose tag has gone counts only once the table no longer continues the one that the planner last saw, since only a restore brings that tag back. The planner then unmarks the note, at any address, so that the doubt lasts.
A mark that matches a note of the same name on another snapshot shows that an engine has moved the tag. It is then an engine's tag, with or without an upgrade.

**Cost.** The note of a moved name stays for as long as the tag bears its mark. After a restore, a tag that was set anew is still refused until it is kept.

**Tests.** `test_a_tag_that_was_set_anew_has_the_words_that_the_upgrade_found` in `tests/formats/test_earlier_tags.py`, and `a_kept_name_that_an_engine_moves_with_its_age_is_an_engines_tag`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.

It also changed one outcome. Suppose that an engine removed a tag and set it again after an alter, before the upgrade, and the table is later restored to the tag's first life. The tag was refused then, and now keeps the words that the upgrade found.
Those differ from the words of its first life, but the change came when the tag was set anew. The restore changes no answer, as for any name that was released and kept again on one snapshot. To refuse would take the inference that was deleted.
