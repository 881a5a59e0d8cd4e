# B183: Wide rows are fetched twice (open)

**Found by** a model tester, at 163d7f14. H81's fix caused it.

**How it shows.** 100 pictures of 400 kB from a store of 4 MB a second took 13.3 s in place of 10.4 s. The docs promise a loss of half a second at most.

**Cause.** `overtime::check_rows` stops the fetch after 32 MiB, and what was under way is read again.

**Next step.** No fix was tried yet. Judge a fetch by its planned bytes before it begins.

**Test.** None yet.
