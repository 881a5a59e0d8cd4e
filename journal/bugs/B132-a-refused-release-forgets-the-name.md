# B132: a refused release forgets the name (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** After a refused `keep --release`, a later loss of that name is not reported.

**Cause.** `release` writes the registry before its commit, and does not undo that.

**Test.** It has none yet.
