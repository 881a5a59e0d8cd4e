# Hundreds of indexers

## The problem

[The run on ten billion rows](ten-billion.md) has 250 indexers of four cores, and pays for all of them while any step waits for one. The path from `index create` to a served directory was read at that size beforehand.
**M** marks a measurement, and **A** arithmetic.

`cargo run --example growth_cost` runs one task of each stage of the training at its true size. These are from one run of a development build on busy cores, so they are upper bounds.

| One task (M) | CPU s | All such tasks (A) |
|---|---|---|
| The first tree, from 950,000 cells | 217 | The same. It is the only long serial step |
| Gathering from 32M rows, with a tree of 1.25M groups and 53 MB | 6.6 | 2,000 in each of eight rounds |
| Joining a round's groups | 1.0 | |
| Entering 4M rows, without their marks | 6.5 | 16,000 |

## What was changed

| Found | Effect (A) | Chosen | Rejected, and why |
|---|---|---|---|
| 2,500 builds fill 1,250 places exactly twice. A machine at 55% of the usual speed ends its first five while the others are still full, and takes the last five | The step lasts 3.6 times one build, where 2.3 would do | Among 16 workers or more, the last eighth of a step's tasks are offered again under other names. Only idle workers take those, and the first outcome counts (`work/cohort.rs`) | Taking the claim away, which the next sign of life undoes. A limit of time, since only its peers tell how long a task should take |
| The planner's own worker hears of each task first, so it took the first tree on its two threads | 55 s more | In such a crowd, the planner takes no large task | More threads for the planner, which would then also build the commits on the driver |
| A worker takes up to five tasks at one look, so 78 tasks of gathering went to about 20 machines | About 15 s more in each round | Tasks of 32M rows, of which there are 312 | One task a look. All workers together look 20 times a second, so handing out would take longer than the work |
| A first level was cut by the stored size of its 330,000 inputs, of which nearly half is overhead | 544 shards, where 272 would do. Each costs every query time and recall | The tasks report the bytes of their entries, and the merge goes by those | Fewer and larger inputs, each of which many merges would read whole |

A rehearsal with 23 indexers and 3M rows went from `index create` to a served directory with one planner. It was too small to show any gain, so none of the four has a measured gain of its own.

## Wrong guesses

- The first backups covered only steps whose tasks are all asked for in one call. The test, whose table has few files, showed that the builds of a large commit had none.
- The plan expected 310 runs. They merge into about 45 of 240M rows and 1.9 GB, since merging a run takes a seventh of the memory that building it does (A).

## What remains

The first tree is one task. It could be a quarter of its size, with the rounds doing the rest, but the effect on recall cannot be tried at that size on one machine.
Half of a round is the handing out of its three stages.
