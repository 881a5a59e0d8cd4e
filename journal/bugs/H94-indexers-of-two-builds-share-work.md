# H94: indexers of two builds share work (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** Indexers do not wait for those of commit bfd5146d, and the tasks that they share fail. Stop all old indexers before you start new ones.

**Cause.** Both use `work/5`, although the outcomes of several jobs have changed. No wrong answer was seen.

**Test.** It has none yet.
