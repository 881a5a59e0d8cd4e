# Recipes leave the writing to an engine

## The problem

Two recipes rewrote a user's table from Python: one dropped near-duplicates, and one wrote a new model's vectors. Both used PyIceberg's `overwrite`, which reads whole files and writes them again.
PyIceberg 0.12 changes some values on the way, overlooks some deletes, and removes manifests after a commit that only seemed to fail. Each fault that a model tester found got a patch, until the recipes patched seven of PyIceberg's internals.

A model's review of release 0.5.0 counted 13 bugs in those 310 lines, 11 of them losses. Seven had come since the release before, so the patches were not converging.
Users copy a recipe, so no fix reaches them, and the next PyIceberg may move any of the seven internals.

## Options

| Option | Result |
|---|---|
| Go on patching | Rejected for the reasons above |
| Export each row's file and position, and delete by Spark's `_file` and `_pos` | Built first, since it can drop one of two rows that share a key. It worked on a merge-on-read table. On copy-on-write, which is the default, Spark 3.5 fails with `INTERNAL_ERROR: Found the unresolved operator: 'ReplaceData` |
| Export keys, and delete or merge by them | Chosen. It works in both modes, and is plain SQL |
| Put the new vectors on a branch, as before | Needless. A second column changes no query until the index adopts it, and writers need not pause |

## The design

Python only reads. It writes a Parquet file of keys, and one statement of the engine changes the table. So the engine's own tested code keeps values, deletes, partitions and commits right.

Two of the old losses were in the recipe's logic, and the statement guards against both itself. It deletes a frame only if that has exactly one row ([L6](bugs/L6-duplicate-recipe-deletes-last-copy.md)), and only if the frame that stays in its place still exists ([L22](bugs/L22-duplicate-recipe-beside-a-writer.md)).

## What it costs

- The recipe no longer removes copies that share a `frame_id`. It refuses such a selection.
- A user needs Spark, or must port three statements.
- The statement rewrites the frames that stay, so that its commit fails if another job has deleted one ([L616](bugs/L616-recipe-deletes-a-last-copy.md)).

`tests/client/test_recipes_on_spark.py` runs the page's statements and commands on the real Spark, on a table with the kinds of values that PyIceberg changed.
