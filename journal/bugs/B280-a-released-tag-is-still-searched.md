# B280: after `off`, a released tag that lakepin had set is still searched (open)

**Found by** [a model tester](../checking-the-consent.md), at ea7cf4a9.

**How it shows.** `keep --release` reports success, but `--ref` is still answered, with the name's own snapshot and words.

**Cause.** A tag's mark goes before the registry's notes, so that a kept name outlasts the loss of `_lakepin`. Without commits, nothing removes the mark.

**Test.** It has none yet.
