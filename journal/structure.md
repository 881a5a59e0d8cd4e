# Names, stages and layers

## The problem

Over a hundred names each stood for three or more types. `Query` had methods in 15 files, each of which could reach all its fields. The lint exempted 11 circles between the top-level modules of six crates.

## Names

540 types got a name of their own. `Error`, `Result` and a command's `Args` stay, since Rust reads those with their module. So do the names in the HTTP API, and the types of tests and examples.

A replacement by text cannot tell one `Entry` from another. So each type was marked as deprecated, with its new name as the note, and the compiler's warnings then gave the place of each use.
That missed code for other processors and systems, and names in comments, which were searched for.

## The stages of a query

| Option | Judged by reading |
|---|---|
| Functions that take `&Query` | Every file still reaches every field |
| Functions that take each input by itself | Five to eight arguments, passed down through every call |
| A trait for each thing that a stage needs | Generics everywhere, for one implementation |
| **A small struct of references for each stage** | Its fields say what the stage can reach, and making one allocates nothing |

`Query` now only makes the stages and adds up their results. `Dispatch` makes all calls, and alone holds the trace and what a partial answer has skipped.
The calls and their order are the same as before. The time of a query was not measured for this change alone.

## Circles

Most had one of two causes. A type or a constant lay in the module that used it most, above another that needed it too. Or one file held a type together with the algorithm that uses it.
One was no accident: a probe keeps tables for each kind of processor, so `probe` became a part of `lanes`.

The lint now exempts none. It later came to check every folder too. `scripts/circles.txt` lists the 23 circles that those had then, most of them between two files, and the lint refuses any other, or one that grows. The large ones were in `segment/src/vector` and `indexer/src/planner`.

The planner's had the usual causes, and four moves broke it. `Base` went down to the version that it wraps, and `Positions` to the tasks that return it. `Dispatcher`, which needs the key index, left `Tasks`, which the key index needs. A transition now sizes its tasks itself.
Three of the planner's names were metaphors: `Herald` is now `SegmentAnnouncer`, `Lender` is `StagedSegments`, and `Leap` is `StepwiseChange`.

"Pin" had three meanings and "mark" five. A *pin* is now only a temporary tag: a query *takes* a version, and a `Retainer` keeps a header mounted. A *mark* is only a record in the directory of cells: a kept tag bears a *seal*, and mining goes on from a `ScorePlace`.
Stored names did not change, so the registry's field and the old formats in `migrate` still say `mark`. Others' terms stay too, such as a pinned certificate, a byte order mark and the web page's marked hits.

## Repeated code

A search for runs of six like lines listed 173 pairs. Nearly all are lists of constants or fields, signatures that a trait prescribes, or the set-up of tests.
Real logic stood twice or more in four places: the three HTTP handlers of queries, cutting work into lots, writing a varint, and the milliseconds of `explain`. The last two were too short for that search, and comparing whole functions found them.
