# H7: lakepin stopped the lake's writers

**Since 0.6.0** all of this concerns only tables with [the consent to commits](../commits-by-consent.md). By default lakepin takes no lock and meets no writer.

**What users can still meet.** A killed command's Hive lock stays until it lapses if no indexer runs, or if the command had `risk-late-commits`.

**The limit.** A commit of lakepin's can fail a writer's commit that is not retried, such as Spark's `ALTER TABLE`, or on REST a transaction that stays open for over a minute. The writer gets an error, and must run it again.

**Found by** three model testers, and in the project's own documents. It had six ways. Five are fixed, and the slow transaction only in its usual case.

| How it showed | Cause | Fix | Test in `tests/catalogs` |
|---|---|---|---|
| Every writer on Hive failed once a property had over 32,672 characters | Writers copy all properties into the metastore, and ours grew with the columns and the alters | A value of over 4,000 bytes lies in parts, which are named by its hash, so that unguarded commits cannot mix two values | `test_no_property_is_longer_than_a_metastore_can_hold` |
| An outage of 2 s left the Hive lock | One failed unlock was the last | It is repeated for as long as the process runs | `test_a_hive_lock_is_given_up_once_the_metastore_is_back` |
| A stalled store kept that lock for 20 s | Only a SQL row had the limit of 4 s | Every lock has it | `test_a_hive_lock_is_given_up_while_the_store_stalls` |
| A killed indexer left that lock for 300 s | Nobody looked | The planner looks every 6 s, and frees an indexer's lock whose heartbeat has not moved. Indexers swap only where the metastore checks that | `test_an_indexer_frees_the_hive_lock_of_one_that_was_killed` |
| A paused indexer failed every writer of a SQLite catalog | SQLite has no server that ends a lock | A child process holds the lock, for at most 4 s | `test_an_indexer_that_is_paused_under_sqlites_lock_stops_no_writer` |
| On REST, the release of a pin failed a transaction of 145 s with 400 | The server stamps our commit with the present time, and Java refuses a snapshot that is a minute older | A commit that only tidies is made within 45 s of the newest snapshot, or with the next one's tag | `test_on_rest_a_pin_goes_only_when_no_staged_snapshot_can_be_a_minute_old` |

At first the planner freed commands' locks too. A model tester then lost a confirmed `keep`, whose late swap landed inside a writer's lock and was overwritten. With an old and a new metastore on one database, the same
tester lost a writer's commit, since that lock was all that held back an unchecked swap. A lock's agent now says whose it is, and a command's is never freed. An indexer's commit can be overwritten in that way, and it then commits again.

A later tester found two more ways to leave a Hive lock, and a lead gave a third. Their tests are in `test_locks.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Ctrl-C or SIGTERM during a command's commit left its lock | Commands had no handler | On Hive a thread takes SIGINT, SIGTERM and SIGHUP, waits up to 15 s for the commit to end, and then dies of the signal. A signal that was ignored stays so | `test_a_command_that_is_ended_in_a_commit_leaves_no_hive_lock` |
| A killed planner's lock stayed for 31 s | Only the planner looked, between its commits, and each of those waited 10 s for that very lock | Every indexer looks, whenever it reads the table | `test_the_hive_lock_of_a_killed_planner_is_freed_within_20_seconds` |
| `lakepin cluster` left its indexer's lock in an outage of 10 s | It killed its children after 8 s | On Hive they get the 15 s of an unlock on top | `test_a_cluster_that_stops_lets_its_indexer_give_up_a_hive_lock` |

A model tester then closed a command's terminal, which sends two SIGHUPs, and the second ended it before it had unlocked. A SIGHUP no longer counts as a second signal (`test_a_second_hangup_does_not_make_a_command_leave_its_hive_lock`).

An interrupted command does not unlock at once, since its swap may be under way, and without HIVE-26882 only the lock holds that back. If the outcome is still unknown after 15 s, the lock stays.

Doing without the lock on SQLite would have been simpler. A slow indexer beside a writer that never pauses would then never win a race, and would serve without tags.

**Why the rest is a limit.** A model that did not write this has checked it. Any commit can meet another, so a writer that does not retry can fail. Only an index with no tags avoids that, which a role without the right to commit gives.
On REST, some commits cannot wait: the release of a pin that is 12 hours overdue, a late tag, and the record of a first or altered index. Nothing in a request can set the server's time, short of adding a snapshot.
A killed command's Hive lock cannot be told from a paused one's. But since [B79](B79-a-live-indexer-loses-its-hive-lock.md) no command confirms a swap that has outlived its lock, so commands now renew their locks, and indexers free them too
(`test_an_indexer_frees_the_hive_lock_of_a_command_that_was_killed`). The lock of a command with `risk-late-commits` is never freed, since nothing else holds its swap back. Readers' pins (B3) get no commit of their own on REST outside the 45 s.
The last two tests of `test_writers.py` show the limit. A pause of the whole container also stops the child, and [H49](H49-pause-inside-a-sqlite-statement.md) is about pauses inside other statements.

**A killed `index create` or `index drop`** left its lock on a table that no indexer follows. Each indexer now also asks for the locks of all tables every 10 s, and frees those of lakepin by the same rule.
The case `create` of `test_an_indexer_frees_the_hive_lock_of_a_command_that_was_killed` fails on the code before.

**Why the lock of `risk-late-commits` must stay.** Nobody else has checked this yet. Take two runs in which such a command holds the lock and then falls silent. In one it is killed before its swap, and in the other its swap is still on its way.
The metastore shows the same in both. If the lock is freed in the second, a writer can commit and the unchecked swap then undoes that commit. So it is freed in neither. The refusal is the default, since only that setting allows such a swap.

**Cost.** On REST, a pin on an idle table stays until the next snapshot, or until an expiry that honours its maximum age. A locked retry on SQLite starts a process.
Hive gets one `show_locks` every 2 s for each indexed table and each indexer. Looks by every indexer caused [B79](B79-a-live-indexer-loses-its-hive-lock.md). The parts are new in format 4.

GNU `timeout` signals its child and then the whole group, and the second SIGTERM ended a command before it unlocked. A model tester saw that in 2 of 16 runs. Now only a further SIGINT hurries a command, so SIGTERM can take the whole 15 s. `test_the_two_signals_of_gnu_timeout_leave_no_hive_lock` shows it.
