# Checking the fixes of bfd5146d's bugs

All testers here are models. Each bug has its own entry in [bugs/](bugs).

## What was tried

| Tester's part | Found |
|---|---|
| A record of 50,000 requests under faults, with `allow_partial` and a full `TMPDIR` | No wrong answer. H108 and B156 |
| Upgrades from 0.4.0 and bfd5146d | H93's first fix opened no real chunk. B157, and a refused tag that W119's rule now serves |
| The recipes and the encoder | L62, L63, L71, L72, W173, H107 and B155 |
| The fixes of `--keep`, subqueries, commits, the policy and TLS | W174, W175, H109, H110, B158 and B159 |
| The fixes of the indexer and of definitions | W176, B162, and a rest of W150 |
| The fixes of identity and of the recipes | L73, a rest of L55, H112, H113, B160 and B161 |
| Upgrades of clusters, Hive, Glue and Trino, at 4bd9173f | L80, L81, H114, B163 and B180. None of 35,876 answers was wrong |
| A record of 76,000 requests under cuts and restores, and upserts on 34M rows | W180, W181 and W187 |
| Recall at 3M to 15M rows under all metrics, and W154's fix | W191. Other tables had at least 0.957 |
| The fixes of sums, memory, `mine` and the client | A rest of L73, W195, W196, H130, H131 and B181 |
| The fixes of W145, W176, B156 and B179 | H132, and a rest of W176 |
| The witnesses of d9e99e2c | Eight faults. c9ed847a fixes seven, and B165 is open |
| The fixes of L80, L81 and the pins | Five more ways to lose rows, and wrong advice. 0086c123 and 67d76dd5 fix them |
| The fixes of H81, H107, H108, W195, H130 and H131 | A rest of W195, H91 again, H133, H134, B182 and B183 |
| The operator's commands on five catalogs and two upgrades, at b7e88470 | Three more ways to L80, L82, W200, B184 and three smaller faults. None of 7,874 answers in the upgrades was wrong |
| A record of 22,000 requests under 142 faults, and the fixes of W180, W195, H132 and B4 | No wrong answer in the record. W210 to W214, H155 and B205 by reading |
| The clients, 6,800 queries against DuckDB, and recall on 3M rows of 128 to 768 dimensions | L83, B185, B186, and rests of W196 and B131. Recall was at least 0.985, also under l2 and fusion |
| How the index follows alters and imports, with 50,000 answers | W197, W198 and W199 |
| The policy, secrets, paging and deep SQL | No leak. H135, H136, W220, W221 and a rest of B123 |
| The fixes of W210 to W214 | Six faults that they had brought into the client, and an older one of the nodes |
| The fixes of W176, L60, L80 and L81 | Six faults. The worst was a new commit for L80 that could undo half of a Trino's `DELETE` |
| The fixes of W197 to W199, H135, B126, B158 and B184 | S44, a rest of W198, and three faults that they had brought |
| The suspicions that other testers had left | B187 to B189, B210, B211 and H137 |
| The second fixes of the client, and S44's | B212, B213, and a fault in counting certificates |
| A record of 49,768 requests under 190 faults, at f4522167 | No wrong answer. B219, and the cause of B210 |
| The operator's commands, and upgrades from 8ee7dcd and bfd5146d | L90, L91, S45, W222, H165 and B218. None of 23,700 answers in the upgrades was wrong |
| The clients, text and filters | W223 to W225, and B220 to B224 |
| The fixes of S45, W224, H137, H165, B210, B211 and B218 | H166, B225, and a rest of H137 |
| The fixes of L81, L90, L91, W201, W222 and H160 | Rests of L90, W176 and W201, and B227 and B228 |
| The fixes of W217, W219, W225, B212 and B221 | Three faults for which W219's was undone, a cost of W217's, and a rest of B221 |

No tester has recorded requests under faults after the last fixes. The fixes of W223, S46, B220, B223 and B224 were only read. Nor has one tried H82's and H83's fixes on idle cores, or B162's in an upgrade.

## Tests that were changed

Testers read the changed tests of the commits that they attacked. These findings still stand:

- `RecordOutlivesRegistry` gained an exemption with S30's fix, since a record no longer outranks a restored registry's other owner.
- The older tests of Glue, old Hive and Trino now accept the risk of commits, so only a few small tests cover the defaults there.
- The checker of the promises permits the refusal of an engine's tag, but never requires it.
- The limits on cost in `crates/corpus/tests/small.rs` and for stills rose with the fixes of recall. A checker found no bound on recall eased, but no gain behind the rises for `switch`, shuffled rows, events and tight cells (T5). W191's fix raised four more, two without a gain, and set T4's limit at 1,820 cells where it was 336. Another checker found each rise recorded, and again no bound on recall eased.
- Two tests of nodes that are cut off now demand a refusal (W145), and two tests and the simulation no longer demand progress while commits lose (B2). Those are the fixes' costs.
- The expected failures of B4, B5, B19, B87, H29, H49 and parts of B2 and H7 now assert the limit. Models that had not written those proofs checked them.
- Several tests gained `--unwitnessed`, and the simulation's alters skip the check of the catalog's instance.
- B171's change to the history's checker was weaker than it had to be, and has been mended. The two changed tests of small disks and B181's are as strict as before. The proofs of B157 and H114 claimed too much.
- Since L81's and W176's fixes, tests of drops give `--remove-guard`, tags that are older than their index are refused, and `doctor` tries no tag on a table without an index.
- The tests of H112, H113, B160, B180, B181 and W195 were later seen to fail without their fixes. That is not shown for H131, nor for most of c9ed847a.

A model that had written none of them checked these changes:

| Change | Verdict |
|---|---|
| A watcher may recover between rounds | The wait is right, since its hung read lasts 10 s. Twelve recoveries took at most 9.7 s. But it allowed 120 s, and now allows 30 |
| A hung disk stops its thread only in a system call | As strict, since a disk can stop it nowhere else. Neither form makes sure that the call is a write |
| B187's scenario | Stricter. The old case must now be recovered, and the loss is still checked |
| `test_last_tag.py`, in ea230dd5 and 755ad501 | Stricter for drops. Two cases were lost and are back: a trial tag behind a gap, and an old writer that is about to merge. The latter now counts the commits too. One passing case became an expected failure, with the undoing of its fix |
| The tests of `doctor` | That of a trial which is cut short no longer showed the cut, or the next run's clean-up. It does again. A catalog that silently drops tags is now noticed only on a table with an index, which is a cost of L81's fix |
| `retagging.rs` | The refusal is W176's cost. A tag that no planner had seen was left out, and has its own test now |
| H114's test and `test_engine_resets.py` | Stricter. Each keeps its assertions and gains some |
| The history's `began_after_its_hold` | Too wide, since it excused a healthy node. It now needs a fault of that node, of the store or of all, when the batch began. It does not ask for one of the catalog, since a pause can leave a node as stale |
| The planted bug `ForgetsStalls` | Weaker, since it included `OverlooksOwnQueue`. It is one bug again, and the bound of its third case fell from 265 to 240 ms. The p99 is 210 ms without it and 263 with it |
| The lulls of B2's simulation | Weaker. In 48 further seeds the indexers now lose every race for half an hour. A planner that was made to give up after five minutes failed 44 of them |

The test of B189, and new ones for the last changes for S44 and H73, were seen to fail with those fixes taken out.

## Full runs that failed

At 2bc434bb, beside several builds and at a load of 136 on 32 cores, four checks failed.

| Check | Cause |
|---|---|
| Clippy | A cursor's new field made one variant of `Rest` large |
| `fuzz::roots_and_file_lists` | Its valid root had one segment twice, which W141's fix refuses |
| `test_a_subquery_of_the_searched_table_keeps_its_cursors_kept_name` | It expected an order that the files' random names decide |
| The history of a large table | Nodes refused 41 of 149 queries as `overloaded`, for the reason below |

At 725c64a1 only that history failed, with 27 of 299, beside the other tests and a release build. It is among the longest tests, so it starts with all 32 workers, the Rust tests and Clippy.
Its record had 533 refusals for overload in all, spread over the whole minute. The same binary on ten cores of its own had one, and none in good health.
So its nodes lacked cores, which its judge assumes that they have. `scripts/test` now runs it after the others, with its limits, load and seed unchanged, which adds two minutes.
A model that checked this change judges it weaker, since it could hide H82 or costlier queries. Both binaries still have to be compared under equal load.

Two tests that failed now and then were faults of the product, B178 and B179.

A run at 163d7f14 was stopped after a third of the Python tests, since it kept the fixes from being built at a load of 280. Five had failed, and their names were lost with it.
Beside such load, `test_a_greedy_client`, the short history, that of a large table and `test_groups_at_the_limits_are_answered_and_what_can_never_fit_says_so` each failed once in runs of their own. The first was B195 and the last is H145. The causes of the others are unproven.

At 5cc6e465, on a quiet machine, two tests failed. The page of recipes lacked a change to their code. And a test expected 429 for sort keys that can never fit, which is B181. It now expects 413.

At 85d34572, beside builds and testers, all Rust tests passed and eight Python tests failed. Each searched a tag that was older than its index, which W176's fix refused. The fix was narrowed, and the tests are unchanged.
The failures of `test_a_greedy_client` and of the groups at the limits were traced to B195 and H145. `test_a_query_that_no_pin_protects_waits_for_the_next_version` failed once on a busy machine, as did six Rust tests of the indexer and the bulk test of `test_sharing.py`. Those are untraced.

At 755ad501, beside a release build and a tester, these failed. Nobody else has checked the three changes of tests.

| Test | Cause |
|---|---|
| The short history, and two tests that use its record | Nodes refused 30 of 887 owed queries as `overloaded`. That is untraced, and the test is unchanged |
| `test_clean_up_spares_what_a_long_task_has_written` | H73's fix kept too few reads under way on a store that takes 2 s. That is fixed |
| `test_named_snapshots_are_found_while_the_catalog_hangs_for_one_watcher` | It failed in five of eight runs, three of them on b7e88470. The watcher of the round before still waited for its hung read. The test now lets that node recover between rounds |
| A hung disk with two nodes | The node froze at once. Probably the test stopped its thread inside a lock, so it now stops it only in a system call. Eight further runs did not repeat it |
| `history_that_expired_while_no_indexer_ran_is_recovered_or_admitted_lost` | It expected B187. Its lost case now deletes the files, and a new case keeps them |

At f4522167, `test_the_index_advances_beside_a_writer_that_expires_all_but_the_head` timed out once. H160 stalls it on a slow store, but that run's logs are gone, so this cause is unproven.
At a3e567cb, at a load of 210, one reply in the short history came 0.09 s later than its checker allows. Ten other replies of that node were about as late just then, which points to a lack of CPU time. That is unproven too.
That history owes answers to only 50 to 75 queries, since faults cover nearly all of it, so its limit on refusals judges little.

## Other runs

- On a release build of f4522167, 110 of 113 reproductions held, without those of `stress`. Two showed B126 and the limit B87, and `guard_race` stopped in its set-up. They were not run again after that commit.
- On a release build of b7e88470, seven of the eight in `stress` held on ten cores of their own. H82's had 3% refused where it allows 2%, which is H150.
- The long history ran on that build: 1,255,553 queries under 520 faults, with no wrong answer and a recall of at least 0.998 for each kind. It failed, since two batches ended with `snapshot_expired`.
  Their node had lost the catalog, and began them on a snapshot that had been replaced 53 s before. That run shortens the hold to 15 s, so the snapshot had rightly expired. The checker already excused cursors under a short hold, and now excuses a batch in just this case.
- `tests/audit` found no violation in 20,323 answers of that build.
- L80's scripts `pins` and `drop`, and B121's `guard_race`, hold only with an adapted set-up.
- Of the serving simulation's 10,000 schedules, nine miss a bound (H74).
- [The cost in CPU time](cost-of-the-fixes.md) was measured before the fixes of W145, W191, H81 and H82, and again after them, but its runs differ by more than that cost.

## What is left

- Run all reproductions on a release build, above all H82's.
- The cost of S31's check is not measured, and that of exact sums only on shuffled rows.
- The long history and `tests/audit` have not been run after b7e88470, and `tests/promises` not at all in its long form.
- A tester read that a repair might swap rows which differ only in a dropped column. Another saw a kept snapshot's count of nulls change, as it did in PyIceberg, after an imported column was dropped and added again. Neither lead is settled.
- Three of 3,500 filters on lists still differ from DuckDB, each with a decimal literal of 35 digits (W224).
- Leads: `index create --wait` once waited over 500 s at a load of 390. An older snapshot once stayed refused for 100 s after a large loss of index files. A killed `doctor` leaves an endless tag. A rollback behind a gap, a drop and a roll forward may show L80.
- There are no archives of format 6. Trial ones passed, except the worn index's, whose tests expect an engine's tag that this release refuses after an alter.
