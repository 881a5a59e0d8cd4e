# B162: an upgrade refuses a tag that was served before

**Found by** a model tester, at 3157ef9e.

**How it showed.** Two kinds of tag that bfd5146d serves get 404 from new nodes, although the changelog says that earlier tags keep their definitions. One is an engine's tag that was set on the head, removed after an alter and set again. The other is a kept name that an engine has moved together with its maximum age, even if no alter ever ran.

**Cause.** For the first, `TagReader::tag` demands that all notes have the same definition, and also counts those that the old indexer marked as gone. For the second, a mark that matches nothing is `InDoubt` at once, before the old indexer's unmarked note is looked at.

**Fix.** It is open, and no fix has been tried. `keep` serves the tag again.

**Test.** It has none.
