# H634: a repair walked the history

**Found by** a model tester, in release 0.6.0.

**How it showed.** With 600 retained snapshots, queries that needed a second damaged file of the head failed for 100 s.

**Cause.** One loop checked the reports and searched the versions. It read the root and the file lists of each retained version in turn, and took new reports only afterwards.

**Fix.** Two loops run side by side. One checks each report against the current version alone, which starts the head's repair. The other searches the rest for what is still suspect, 64 roots at a time, the tagged ones first and then the newest.
It remembers which roots it has searched, so a report that is repeated reads only the new ones.

**Twins.**

| Work that followed the history | Now |
|---|---|
| While any retained root or file list was lost, each round of clean-up read all roots twice. It did so once while publishers waited | A lost one is remembered. All are read again only when it comes back, or when one is lost that had been counted, and never while publishers wait |
| If the head's root was lost, the planner tried the root of each ancestor in turn | It tries eleven at most, which lie ever further apart |
| Each lost root of an old version started the head's pipeline again | Only that of the current version does |

**With 86,400 snapshots** that all lacked versions, a new planner served the head after 7 s, and three commits after 2.6 to 3.6 s each. That is one run of a debug build on busy cores. Each round of the backfill and each publication still go through the list of snapshots in memory, and the indexer used a fifth of a core in all.

**What is left.** A version of an old snapshot is still repaired in its turn, after the search has reached it. A new planner reads each retained root once for its clean-up, in the background.

**Tests.** `test_a_second_repair_does_not_wait_for_a_walk_through_all_snapshots` in `tests/test_work_by_history.py` fails without the fix. The test after it covers a file that only old versions have.
