# W21: `verify` and `doctor` passed indexes that were wrong or refused every query

**Found by** a model tester, on release 0.3.0.

**How it showed.** After `index alter --remove`, `verify` compared no values and printed "passed". It also passed rows that [W3](W3-rows-share-a-fingerprint.md) had swapped. `doctor --strict` passed while a new column, or a commit that had since expired,
had waited over a minute. `index status` left out a table that loaded slowly.

**Cause.** `verify` compared only the indexer's fingerprints, and skipped those that held a removed column. `doctor` took the lag from the snapshot log alone. The listing of tables gave up on a slow load.

**Fix.** `verify` reads each filter key and each term back from the segments' postings, sums them by file and column under a randomly keyed SipHash, and compares that with the same sums of the file's rows. It decodes each vector's code, and checks
that the table's vector lies within the error that the code states. Beyond 256 MiB of vectors it does so for a random sample and each file's first row. A problem names its column. It still checks the fingerprints as well, since the next compaction relies on them,
and it reads the log.

Reading the table once for each segment would have needed no hash at all, but after a sorting compaction every segment has rows in every file.

`doctor` asks whether the index has caught up. Where the table keeps no time for what it lacks, it watches the index until that moves, or for 15 s. The listing is fixed with H6.

**Twins.** `verify` skipped a dropped column that `exact` still searches, and now compares it. It checks only the current version, and not the order of words, except through the fingerprints.

**Cost.** `verify` indexes the text and filter columns once more. `doctor` can take 15 s longer on an index that is stuck.

**Tests.** `tests/test_untrue_health.py`.
