# L13: a new command beside an indexer of 0.1.0 stopped the nodes

**Found by** a model tester, at release 0.3.0.

**How it showed.** After a new `index alter`, new nodes refused every query, and the old indexer went on and deleted files that the state named.

**Cause.** The command wrote only the state file, which 0.1.0 never reads.

**Fix.** Nothing changes an index of format 1 or 2 while a planner tends it, and the refusal says to upgrade the indexers. The first change is preceded by a commit that records the state in today's format
and replaces the guard. An old indexer that was paused or comes back can then neither read the record nor land its commit.

**Twins.** A new indexer beside an old one took the same path, and now waits too.

**Cost.** Where the new release may not commit, only the first safeguard holds. New indexers start within 15 s of the old ones' end, or within a minute if those were killed.

**Test.** The first two tests of `tests/formats/test_upgrades.py`.
