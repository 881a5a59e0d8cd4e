# Checking the changed tests

A model that wrote none of the changes compared the tests of ea7cf4a9 with those of bb048b95, and read the proofs of ten bugs' fixes and limits.
It only read, so **no find below was run**, and each scenario follows from the code alone. Lines are those of ea7cf4a9.

The first find became [W237](bugs/W237-a-clone-keeps-the-originals-name.md). The docs, the histories and the other tests were then changed as it advises, but for the audit, which still queries no tag.

## Losses and wrong answers

**1. A clone that can be told from its original still writes the original's kept names.** `keep` asks only for a bound address (`crates/version/src/commands/keep.rs`, lines 76 to 113), and never compares catalogs as `alter` and a release do.

1. An engine tags the head as `paper`, and the catalog is copied into another database at the same address.
2. `keep paper` in the clone writes the note into the shared registry. The original now serves a tag that nobody kept there.
3. The original runs `index alter --stem` and then `keep paper`. The standing note wins, so the name has the unstemmed words, although the docs promise those of the time when it was kept.

A release skips the comparison if the tag has a mark (line 306), since "a clone's marked tag is marked in its original too". That is untrue once the clone's own `keep` has set the mark.
So with commits, a clone can keep and release a name whose tag is plain in the original, and that ends the original's note.

The README's limit covers only a clone that shows no difference, so neither case is within it. `tag_histories.rs` misses both, since its clone has another address.
The smallest fix is to call `require_same_catalog` in `keep` unless `--unwitnessed` is given, and to drop the exception for marks. Both commands then belong in `test_another_database_is_refused_while_no_indexer_runs`.

**2. Two ways to lose rows need no consent, and the README names neither.** It ties every such loss to a false consent (lines 74, 75 and 85).

- The guard of 0.4.0 ages out if the operator upgrades and never chooses ([L80](bugs/L80-expiry-deletes-live-files-after-our-last-tag.md)). The changelog says that such a table is refused, but not that it can lose rows within a day.
- The commit of `off` can meet an open statement of Iceberg before 1.4.3 ([L60](bugs/L60-commits-make-old-trino-lose-rows.md)).

Both are true limits, since a commit and the lack of one can each do harm. They need a sentence in the README, and the first needs one in the changelog.

**3. The default mode advises the step that causes L80.** Without commits, `keep` tells the user to set a tag with an engine, and its release tells them to remove it (`crates/lakepin/src/commands/keep.rs`, line 52, and `docs/queries.md`, line 224).
A tag that has held its snapshot through an expiry leaves a gap. If it was the only tag, an expiry of Iceberg before 1.10 can then delete live files, and users of those engines are the ones who must stay in this mode.
The defect is the engine's, but lakepin refuses that very step for its own tags. Both places should warn, and name the steps in `docs/catalogs.md`.

## CI's two phases

The second phase is mandatory, and keeps every limit.

- The selections `own_cores` and `not own_cores` are complements, and a mistyped marker is an error. An empty selection, an error of collection, and a unit that fails or dies each fail their step.
- A failed step is written to `failed-steps`, which makes `summary.py` fail. If the step's own shell is killed, `scripts/together` fails at once.
- Under `.ci/run`, a skip fails the process that met it, and the summary again. A Rust test's missing peer fails `with_peers.py`.
- The marked tests' limits, deadlines and seeds were not changed for the move. One workload follows the cores, as [the entry](cores-of-their-own.md) says.
- `known_bug` is stricter than before. The four uses whose symptom is any assertion each enclose a single one.

Two small gaps remain. The second phase inherits `PYTEST_ADDOPTS`, which the old script cleared for its last test, so a `-k` or `--deselect` there drops tests and still passes. `.ci/run` should unset it.
The lint may also still run during that phase, at the lowest priority. That can only fail a test.

## The serving simulation

The six rows of [the table](taking-turns.md#tests-that-changed) match the code. None loosens a bound on the sound system: the overload is heavier, and the others change only how planted bugs are caught, or the model's nodes. The table lacks these:

| Change | Verdict |
|---|---|
| `the_p99_after_recovery_is_within_its_bound_on_small_disks` tried streams 137 to 1,499 and was expected to fail. It now tries 137 to 186 and must pass (`simulation/main.rs`, line 227) | **Eased.** [H74](bugs/H74-three-schedules-miss-their-bounds.md) says that one of 1,124 streams still misses, and the README still lists that symptom. The seeds were cut to those that pass, so an open miss has no test. Keep the 50, and add an expected failure that begins at the stream that misses |
| A node that leaves may move 2.1 and 1.6 shares, where it was 1.6 and 1.1 (`placement/tests.rs`, line 80) | **Eased,** by a third and by 45%. The entry's text admits it, as the price of the sides. The old bounds cannot hold with that design, so it belongs in the table as a cost |
| The routing tests' seed is 5,000, where it was 10,000 | As strict. The seed picks a margin from a range that was halved, and the margin is 10 ms where it was 20 |
| The tests of H150 and of H120's doubling now have to pass, twice the peak also counts timely answers, and H168 has a new test | Stricter |
| The model pays for copies, keeps the next version's layout, and has spare calls in place of detours | It follows the policies. Only H168's test has the cost of copies turned on |
| `cluster/tests/cache.rs` empties the page cache itself | As strict, since `cool` was deleted |

## The consent to commits

| Deleted | Verdict |
|---|---|
| Most of `test_fragile_writers.py` | The code that recognised old writers is gone. The suspension, its memory and the clone have new tests in `test_consent.py` |
| Its test of an old Trino in a copy with its own index | **Lost.** That Trino must still not suspend the original's consent ([B184](bugs/B184-a-copys-trino-ended-the-originals-commits.md)), and the two indexes still share a registry. Bring it back with `--commits`. B184 also still names the deleted file |
| The tests of anchors and of the moving guard in `test_last_tag.py` | They guarded only against old engines, which the consent rules out. The expected failures of L80 and L90 became tests that must pass |
| The trial commits of `doctor` | The code is gone, and an earlier release's trial tag is still tested |
| `test_without_commits_it_cannot_alter_the_index` and `…_drop_the_index` | **A protection was given up.** On REST or Hive without commits, an identical clone was refused beside a running indexer, and now succeeds. The replacements first make the clone differ, and so does `scenarios/clones.rs`, line 110 |

The last is a choice and not only a limit: 0.5.0 refused both catalogs, and asked for `--unwitnessed`. [L92](bugs/L92-a-clone-decides-while-no-indexer-runs.md) gives the reason, and the README has the limit.
But its safety now rests on the undo, and the tests of that still give `--unwitnessed`. `test_where_nothing_may_commit_one_alter_undoes_its_alter` should run without the flag, with a twin for `drop` and `bind`.

The harness consents by default, so most tests run in the mode that users do not get by default. Of the runs under random faults, only the two in `history/test_without_commits.py` have no consent.

## Kept names

- `tag_histories.rs`, `invariants.rs`, `takeovers.rs`, `definitions.rs` and the checker of `promises` are as strict or stricter, since they allow fewer refusals. The model's seeds and steps are as many as before.
- `retagging.rs` lost only the cases of unbound addresses and of inferred definitions, which are now refused and tested as such.
- **The histories and the audit now query no tag at all,** since their names became branches (`history/writer.py`, line 143, and `audit/table.py`, line 172). A branch is resolved without the registry.
  `promises` and `upheavals` keep names only with commits, where `keep` marks the tag. So the default mode's way, a plain tag and its note, meets no random fault.
  To be as strict, the histories need one more name that is tagged and kept once at the start, in both modes.
- `test_a_tag_that_was_set_anew_…` in `formats/test_earlier_tags.py` demanded a refusal after a restore to the tag's first life. It now demands two hits, by the stemmed words of its second life. That follows the new rule, but an unkept tag of 0.5.0 does change its words there, and B162 should say so.

## The other proofs

| Entry | Verdict |
|---|---|
| L60, L80, L81, L90 and [the consent](commits-by-consent.md) | They hold for a true consent and for a new index without one, but for finds 2 and 3. `docs/catalogs.md`, line 88, says that lakepin cannot notice any other old engine. It could, where a snapshot has an `iceberg-version` below 1.10, and chooses not to |
| L92 | It holds for `alter`, `drop` and `commits`. "Such a decision can be undone" does not hold for an identical clone's release and `keep`, which give the name today's words |
| W176, W201 | They hold at one catalog, and not against find 1 |
| W219 | The two rules are in the code, and no way past them was found. The four older tests that changed demanded the bug, and now demand the old version or the refusal |
| W224, W232 | No gap was found. Whether the rule for digits matches DuckDB rests on its seeded test |

`test_no_request_for_a_snapshot_gets_a_lost_one` (`changes/test_undone_commits.py`, lines 364 and 365) asks only that a count is not 20, and a refusal counts as that.
It has a deadline of 300 ms on shared cores, so it can pass with no answer at all. It should also wait until `ref`, `as_of` and the stale query give 10.

## What was not checked

The changes in `tests/client`, the new tests of features, and some of the smaller edits in `tests/changes` and `tests/formats` were seen only by their names. Iceberg's and DuckDB's sources were not read.

## A later review

A model that wrote none of them reviewed the fault tests that changed after this check. No bound, timeout or seed had changed.

| Change | Verdict |
|---|---|
| `test_handover` counts the nodes with a deeper query, whose limit is 200 | Stricter |
| The recorder drops one refused request, and consents again after a `bind` | A `bind` without the consent is no longer recorded |
| The simulation's `the_same_holds_with_every_stream` was deleted once it no longer failed | **Less strict.** That is undone: it is back. It was meant to pass, but [one of its streams misses](bugs/H74-three-schedules-miss-their-bounds.md), so it is an expected failure again |

One assertion was replaced after that review, in `test_off_makes_one_commit_that_moves_and_frees_nothing`. It had failed once in CI, since it demanded that only the head be tagged after `commits on`, while an indexer ran.
That indexer rightly pins the overwritten snapshot that it still holds, and a pause of 3 s before the assertion made it fail on both catalogs, with that very snapshot. The test now stops the indexer and demands the head alone, and then starts it and demands exactly those two.

A model that did not write it read three later changes. A history's recall now counts a missed row once, and weighs a page by its hits ([B400](bugs/B400-one-missed-row-failed-a-history.md)). First pages of ten hits are judged as before, and short pages are also judged together. Later pages are judged less harshly, which is the point.
The assertion after `commits on` is exact at both of its steps, under a hold of an hour so that the pin cannot lapse. The test of `--follow` now waits for each round's output, and asserts what it did.

The protocol's simulation failed once, when its thread had been starved for a minute. The library dates a rollback by the wall clock, and refused the simulated file as older than its own log. The simulation now dates that entry too. No seed, bound or fault changed. Nobody else has read that change, and the starvation was not reproduced.

## The last four changes

A model that wrote none of them read these before the release.

| Change | Verdict |
|---|---|
| `the_same_holds_with_every_stream` is an expected failure again | As strict as bb048b95's test of that cluster, which was one too. It says nothing of how many streams miss, so only the fifty streams that must pass guard against a worse p99. If stream 1,976 stops missing, it can take ten minutes to find the next |
| The protocol's simulation dates a rollback by its own clock | No invariant or schedule changed. But it also moved the last entry of the snapshot log when `main` was only removed, which no engine does. That is mended |
| The sandbox's expiry lets `main` move | It cannot take what an append or a compaction needs: the head that it saw stays, and it chooses the files from the table as its commit left it. After a rollback to one of its victims, the library refuses to build the metadata, which a test now shows. A REST server might remove the branch instead, so there `main` must stand still again |
| The history's rule on recall ([B400](bugs/B400-one-missed-row-failed-a-history.md)) | The same for first pages of ten hits or more, which the promise is about, and for `exact`. Looser, on purpose, for a small sample of shorter pages: a kind fails at 11 missed rows, where two wrong pages of one hit were enough. Stricter for all short pages together. Left as it is |
