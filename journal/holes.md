# Versions with holes

One data file that could not be read cost all the work on the others. It ended the run on ten billion rows ([H73](bugs/H73-indexers-do-not-back-off.md)), and beside an expiry it kept a long build from ever ending ([H769](bugs/H769-a-long-build-starts-again.md)).

## The design

A build goes past a file that is gone, or over which the store fails, and reports it as a *hole*. Any rows that it has read of that file are masked. The version is completed as if the file's rows were dead.

- **It is never published.** `PlannedVersion::seal` refuses it, and every root comes from there.
- **The transitions under way are still applied.** One of them may remove the file, as a compaction does whose inputs have expired.
- **The next try starts from it,** with the holes' files distrusted, as those of a lost segment are. So it reads those files and what has been committed since, and the usual transition deals with rewrites and deletes.
- **The indexer keeps it** if it steps down, until another planner serves another snapshot. Publishing checks that its objects are still there, as it does for a planner that was paused.

A task that could read no file still fails, since the fault may be its indexer's. A survey leaves holes only for missing files, since the rows that have moved into a hole must be indexed again.

## The options

They were weighed by reading the code, and only the last was built.

| Option | Why not |
|---|---|
| Try each read again for longer | It cures no missing file, and the task keeps its core and its memory meanwhile |
| Cut tasks at places that the files' names choose | Each task that has a rewritten file is still lost. With a rewrite every 3 s, that is most of them |
| Keep finished builds by file, and borrow them as a cherry-pick does | It needs its own rules for files that have gone or have new deletes, which a transition has already |
| **Complete the version with holes, and go on from it** | |

## Limits

- The version lies in one process. Another planner finds only the outcomes of tasks that it cuts alike.
- A file that is read in a later try gets a small segment, until a merge takes it.
- The planner holds the name and the error of each hole.
