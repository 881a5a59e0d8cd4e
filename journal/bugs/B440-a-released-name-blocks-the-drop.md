# B440: a released name still blocked `index drop`

**Found by** a model that followed the manual, at a1f476e9. No release has it.

**How it showed.** On a table without commits, an engine's tag was kept and then released. `index drop` still refused, called the tag a kept snapshot, and advised to release it. A tag that was never kept blocked the drop too.

**Cause.** Without commits, a release leaves the tag. `require_none_kept` counted each tag that resolves to `UnknownDefinition`, which had come to mean every tag that is not kept.

**Fix.** Such a tag counts only while the registry has a note of its name that nobody has released, which is the test that `keep --release` makes too. So the advice always helps.

**The option that lost** was to leave out every such tag. A kept tag that an engine has moved resolves in the same way, and is served again once it moves back. That drop would have stranded a kept snapshot without a word.

**Twins.** A tag that `keep` had set, and that stays after `commits off` and a release, blocked the drop as well.

**Test.** `test_a_name_blocks_the_drop_only_until_it_is_released`, with those three stories.
