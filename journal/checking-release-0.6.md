# The independent check of release 0.6.0

The tester was a model that had written none of the product. It ran unchanged binaries as separate processes, and judged their answers with a checker of its own. Its scripts are not kept in the project.
It had five cores of a shared machine, so nothing here judges speed.

**The runs under faults found no wrong row, field, score or count.** Reading the code and trying chosen cases found three bugs in the new features, all of which are fixed:

| Bug | What |
|---|---|
| [W500](bugs/W500-since-takes-a-gained-field-for-a-null-list.md) | `since` called old rows new after a list's structs had gained a field |
| [W501](bugs/W501-a-cap-ended-the-search-for-clips.md) | Clips by example had a recall of 0.5 where all episodes show one scene |
| [B502](bugs/B502-following-main-of-a-busy-table.md) | `--since main --follow` could not start on a busy table |

## The promises against those of bb048b95

The five main promises are word for word the same. Three lesser ones are weaker on purpose: a cursor outlasts an expiry only with commits, `keep` sets a tag only with commits, and an engine's tag is searched only once it is kept.
The rewritten docs had also lost three promises that the code keeps, and some caveats, which were reported to their writer.

## Runs under faults

Six nodes in three zones and two indexers served frames and their episodes. Two writers appended, deleted in three ways, relabelled, compacted, rolled back and expired, and an operator kept names and altered the index.
Nodes, zones and indexers were killed, stopped, paused and cut off. Nodes came back with old, empty or damaged disks, and the store and the catalog failed.

The clients used elements of lists, words, vectors, `since`, both followers, `join`, distinct counts, samples, both kinds of clips, pages, batches, and `mine` with `per` and windows.
DuckDB and NumPy gave the truth for each answer's snapshot. The catalog's own log showed whether that snapshot was fresh, whether a refusal's reason was true, and whether lakepin committed without consent.
The checker caught all of 39 kinds of planted error, each in five answers.

| Build | Commits | Expiry spares | Other settings | Seconds | Faults | Requests | Answered | Outcome |
|---|---|---|---|---|---|---|---|---|
| 0924171f, debug | Off | 20 s | Three nodes | 40 | 0 | 706 | 647 | Passed |
| 0924171f, debug | On | 20 s | | 240 | 43 | 3,237 | 2,036 | 1 false alarm: the last probe asked a node that had just started |
| 0924171f | Off | Nothing | | 400 | 29 | 9,793 | 5,371 | 4 false alarms: under the `ref` `main`, another table is read at its newest indexed snapshot |
| 73471f8e | On | Nothing | PostgreSQL | 400 | 65 | 9,988 | 5,826 | Passed |
| 0fcc1c88 | Switched ten times | 40 s | | 300 | 45 | 8,136 | 5,257 | Passed |
| 0fcc1c88 | Off | Five minutes | 730,000 rows, no lists as filters | 240 | 24 | 3,556 | 3,282 | Passed |
| 0fcc1c88 | On | Nothing | Only faults of processes | 240 | 39 | 1,815 | 1,265 | Cut short after 110 s, with no violation until then. Another program took a stopped node's port, and the client failed on a reply that was no JSON |
| 0fcc1c88 | On | Nothing | The same, with that seed | 150 | 20 | 5,583 | 4,104 | Passed |

Many requests named a snapshot that had expired or was not indexed yet, or went to a node that was down. No kind of vector query had a recall under 0.99.
With commits, or with five minutes spared, no expiry ended a query for the head or one of its cursors within 70 s. With neither, many did, as the docs say.

These break no promise, and were left:

- A `since` that is newer than a batch's snapshot, or that a rollback has just brought back, gets `bad_request`, although a retry would succeed. The checker first called that a violation, and now counts it.
- If the snapshot of `since` expires while a first page waits for its pin, the refusal calls it that of a subquery.
- A follower ends once its last snapshot expires, even with commits, and the command ends after three retries.

The record does not cover fusion, prompts, exports, restores, wrong clocks, full disks, access policies, or which rows a skipped segment held.

The fix of W580 came after 0fcc1c88, so no run here had it.

## Chosen cases

| Case | At 0924171f | Afterwards |
|---|---|---|
| Thirteen types with their extreme values, as keys of `since`, `join`, samples, clips and distinct counts | Right | Right at 0fcc1c88 |
| `since` across gained, promoted and replaced columns and fields | **W500** | Right or refused at 0fcc1c88 |
| Tests and totals of joined lists, maps and structs, for rows with and without a partner | Right | Right at 0fcc1c88 |
| Following `main` beside a writer that never pauses | **B502** | Six of six started at 0fcc1c88 |
| Clips by example in one scene | **W501** | On the fix's debug build and new seeds, 0.975 to 1.000 for 500 to 12,000 episodes. The largest took 5 to 7 CPU seconds a query. At 0fcc1c88 and further seeds, 0.978 to 1.000 for up to 3,000 |

## The project's long runs

| Run | Build | Outcome |
|---|---|---|
| The long history, with its 1,380 s, 520 faults and seed, but `--queries 140000` in place of 1,020,000 | 4657fe70 | No violation in 197,499 queries, of which 80% were answered. All 9,799 that were owed an answer got one. The lowest recall was 0.998, and the oldest head was 54.9 s old |
| The audit | 4657fe70 | **Failed:** only 9,727 of 33,999 requests were answered, and 19,626 were refused as `overloaded`. None was wrong. The history's checkers shared its five cores |
| The audit, with `--rate 20` in place of 80 | 0fcc1c88 | No violation in 8,285 requests, of which 6,810 were answered. The lowest recall was 0.99 |

## The reproductions of bfd5146d's bugs

113 scripts ran on 0924171f, with `--commits` added to each `index create`. 102 held at once. These are the others:

| Scripts | Why | Then |
|---|---|---|
| Five | Their set-up needed `--commits` in place of `--allow-commits`, a `keep`, a bound address or an accepted folder. One of them had reported its fault for that reason | All hold with that set-up, and with their verdicts unchanged |
| Two | They show B126 and the limit B87, as they did at bb048b95. The second needed the new flag | Still so |
| Two | They need a binary of 0.4.0 | Not run |
| One | It stops in its set-up, as at bb048b95 | No verdict |
| One | It calls a recipe that was removed | No verdict |

The eight scripts on stress need eight idle cores, and were not run. The serving simulation was no part of this check.

## The full checks

A full run on 814355d4 shared the machine with other work, at a load of about 200. All 1,036 Rust tests passed, and two Python tests failed.

| Test | Cause |
|---|---|
| `test_several_examples_find_the_short_rows_near_their_mean` | Its directory was ready after 122 s, where the test waits for 120. The log shows steady progress, and the next table's took 37 s |
| `test_no_isolated_node_answers_from_the_past` | A tester's own cluster took the node's port while the node was down, so it could not start again |

These changes of tests were read by someone who had not written them.

| Change | Verdict |
|---|---|
| The upheavals end with an append, and not with a random write (B521) | All assertions stay. The last write is less varied, but it only lets the pins go |
| The limits on the work of `glimpses` rose by up to 29% (W580) | They are easier, by what the fix costs. The bound on recall stays |
| The refusal of more than five expressions has another request | It is as strict |
| The page of recipes is compared with the tested code by signatures and SQL alone, and no longer shows the dataset's code | It is weaker, since a body on the page can now drift |
