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

No tester has yet tried to break the fixes of W142 to W144, W153, W154, W174, H80, H84, H91, H109, L73, B123, B124, B128 and B131 to B134.

## Tests that were changed

Testers read the changed tests of the commits that they attacked. These findings still stand:

- `RecordOutlivesRegistry` gained an exemption with S30's fix, since a record no longer outranks a restored registry's other owner.
- The older tests of Glue, old Hive and Trino now accept the risk of commits, so only a few small tests cover the defaults there.
- The checker of the promises permits the refusal of an engine's tag, but never requires it.
- The limits on cost in `crates/corpus/tests/small.rs` and for stills rose with the fixes of recall. Nobody else has checked them.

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

At 07bdf6b3 only `test_a_planner_with_less_memory_goes_on_with_a_first_indexing` failed. Its planner met the stalled file again every 20 s, and its progress never showed the other segment. Why has not been traced, and the test is unchanged.

Two more tests each failed once under such load, and their causes are unproven. `test_a_planner_with_less_memory_goes_on_with_a_first_indexing` timed out, and `test_format_4_gains_columns_without_being_built_again` supplemented each segment twice.

## What is left

- The reproductions passed on debug builds, and have not been run on a release build of these fixes.
- The CPU time of the mix against bfd5146d at 10M and 40M rows, and the cost of exact sums and of S31's check, are not measured.
- Release builds have no overflow checks yet.
- The long history, `tests/audit` and the serving simulation's 10,000 schedules have not been run on these fixes.
- T1, T5, T7, T8 and T9 of the audit of the tests are not restored.
- H81, H82, H83, B102, B129 and B157 have no test that is expected to fail.
- The archives of format 5 were not written by bfd5146d, and there are none of format 6.
- B121 may close if `Holds::supersede` lists every superseded snapshot, which would also make `Pins::moves` needless.
