# H782: tagging loses to a quick writer on a slow store

**Found by** a failure of `test_the_guard_reaches_a_head_although_each_expires_within_one_of_our_commits`, in two runs of the whole suite, where its writer made ten to fifteen appends a second. Release 0.6.0 failed it in one run of ten.

**How it shows.** The indexer logs "the metadata took over 4s to rewrite" and publishes nothing, so queries are refused after 60 s. Each request for a metadata file takes 500 ms in that test.

**Cause.** Before a commit, the indexer reads the metadata files that it has missed, to see whether an old engine wrote one. With the lock held that has 4 s, and each failure leaves more files to read.

Four reads at a time were eight files a second, and the writer made over twenty.

**Fix.** Up to 64 files are read at once if the table retains few snapshots. Only then is the walk long, and the files are then small. A writer of over a hundred files a second on such a store could still outrun it.

**Test.** The one that found it. It shows the bug only with a quick writer.
