# The same hits for less CPU time

## The problem

At 40M rows a typical query took 1.6 CPU ms in `cells`, 4.0 in `scan` and 1.7 in `marks`, where the limits are 0.05, 0.56 and 0.25. The aim was half.
**That aim is missed.** The stages now take a quarter less in one process, and the first of the two commits took a seventh off them on running nodes. No search reads anything else than before, and no hit has changed.
A billion rows were not measured.

## How it was measured

`corpus reference --rows 40000000 --nodes 2 --queries 60 --ranker cheapest --keep DIR` ran both builds side by side, with huge pages and without link-time optimisation. Times are the means of the warm passes.
The five cores were of a virtual AMD EPYC with AVX2 and no AVX-512, under a load of 30 to 110. Equal builds differed by up to a tenth, so a small gain is known only from its share of a profile.

The corpus prints a *digest* of the rows that its searches choose. Both builds had equal digests and counts on all 116 cases under all four rankers, with 100,000 rows and two queries a kind, and on the tables below.
The code for AVX-512 was compiled but not run.

| CPU ms, before and after | List | Probes | Segments | Coordinator | All |
|---|---|---|---|---|---|
| The mix at 40M rows | 1.77, 1.21 | 1.32, 1.02 | 2.05, 1.60 | 0.67, 0.55 | 5.81, 4.39 |
| Again | 1.87, 1.27 | 1.36, 1.07 | 2.12, 1.71 | 0.67, 0.57 | 6.02, 4.62 |
| Again | 1.77, 1.22 | 1.31, 1.03 | 2.02, 1.62 | 0.68, 0.52 | 5.77, 4.38 |
| A typical query | 1.20, 0.98 | 1.04, 0.85 | 1.61, 1.31 | 0.71, 0.60 | 4.56, 3.74 |
| A prompt | 8.90, 5.23 | 4.91, 3.96 | 7.42, 6.47 | 1.58, 1.46 | 22.8, 17.1 |
| The mix at 6M rows of 768 dimensions, by the directory | 1.20, 0.89 | 0.63, 0.48 | 1.57, 1.20 | 0.45, 0.36 | 3.85, 2.92 |

Two clusters of four nodes ran side by side on 10M rows in 29 segments, with the first commit alone. By `explain`, the mix's three stages took 4.92, 4.91 and 4.31 CPU ms before, and 4.21, 4.16 and 3.74 after.
`cells` fell by a quarter, and `scan` and `marks` by a tenth.

## What each change gained

A build took minutes, so the changes were timed in groups. A gain is a share of its own stage's time.

| Stage | Changes | Gain |
|---|---|---|
| The list | All of its kernels exist for AVX2, where only the sums did. An entry's first layer is scored once, where its second had scored it again. Only a remote query's bearings have the seed that only it uses | 27% |
| Segments | A cell's header, place and lengths lie in one line of memory, and not four. Its arm is worked out and rounded in one function. Sums of signs take 7 instructions for 64, in place of 10. A set's words are gathered in a loop of their own. The next cell is prefetched in bursts | 12% |
| Probes | A kernel for AVX2, and cheaper lists of lines and keys | 0 to 10% |
| The coordinator | Cells are sorted by two digits, and sampled without a hash set | About 15% |
| Segments | Single rows of postings are decoded without a branch | From 4.3% of a typical query's profile to 3.7%, which is within the noise |
| Probes | Eight parts of the lists are read in turn | About 8% |
| Segments, at 768 dimensions | A burst of prefetches has a size in bytes, and not in rows | About 5% |
| Calls | Listed cells, named cells and their yields are sent as plain bytes | Not timed alone. Coding had taken about 2% of a node. A scan's messages grow by a fifth |

## The limits

The limits above take 1.7 ns for a streamed line of memory, and 6.5 for a scattered one. On this machine under its load, a bare loop of loads took 4 to 5 ns a line in a long stream, and 7 to 10 in runs of nine lines or fewer, with or without prefetching.
So the stages are nearer to their limits than those figures say. The lines below are arithmetic, at 8 ns each.

| The mix at 40M rows | Work | Thousand lines | Limit, ms | Now |
|---|---|---|---|---|
| The list | 4,000 groups, and 43,000 entries | 50 | 0.4 | 1.2 |
| Probes | 141,000 marks in 8,000 lists | 85 | 0.7 | 1.0 |
| Segments | 1,160 named cells, 27,000 rows and 190 blocks | 40 | 0.3 | 1.6 |
| The coordinator | 3,000 listed cells | 4 | Next to nothing | 0.5 |

The probes are bound by the memory. The segments and the coordinator are not, but no function in them has much over a twentieth of the query. On nodes, a fifth of a scan reads the second layer from the page cache.

## What did not pay

| Tried | Result |
|---|---|
| Touching the first line of each list or cell in a short loop, so that the processor looks their pages up side by side | Nothing, in a small benchmark or in the scan |
| Prefetching marks into another cache, further ahead or backwards | Nothing |
| Ruling out a segment's cells by whole-number products, before their keys are worked out | The ranking had 33% of the segments' time, against 34%. It waits for the same centroids |

## Work that might be left out

None of these was built, since each changes what a search reads for a gain of a tenth or less. The first four are single runs of `corpus --rule` at 40M rows, and the others are arithmetic.

| Idea | Gain | Why not |
|---|---|---|
| No probe for ordinary queries. No probe of the bulk | A quarter of a typical query; an eighth. Not one of its hits changes | The probes are for the tables on which hits do change. A bulk that passes for noise can hold things, as in the corpus's `quiet` |
| Allowing a loss of 10% in the cells, in place of 3% | A fifth fewer named cells, and about 3% of the time | It gives up the margin above the promise |
| A first scan that allows three or ten times the loss | No fewer cells, and 0.2 to 0.4 more rounds | |
| Lists of 2,048 for thin matches, in place of 5,120 | 30% fewer listed cells, about 3% of the time, and 0.05 more rounds | Another tuned constant, for little |
| Testing a mark's entry against the filter before its signs are read | 6 to 10% of the mix | Marks that do not match are the witnesses of things |
| Sifting marks by half of their signs first | About 7% | It loses a fifth of the weakest sightings |
| Filing the marks for a whole stripe | At a billion rows, keys get 20 bits in place of 18, and a remote query reads 30% fewer marks | Other queries read as many. An owner would file 20M marks whenever its largest level changes |
| Probing in the call for the list | One call, which is mostly to the same node | It works only with one stripe, since the seeds come from all. And the probes would no longer run beside the scan |

## A segment that the directory lacks

`--ranker ingesting` leaves out the last segment, which here has 2M rows, or 5% of the table. **In one run, that took the mix from 4.8 CPU ms to 7.2,** from 2.35 rounds to 2.94, and from 4.5 calls to 6.0.

A typical query scans such a segment's matches whole, which adds half to its cells. A query without a narrow filter has the segment rank its 20,000 cells, and ends with a closer look at them. That look ranks them again, reads up to 200,000 stretches, and scans about 300 more cells in two more rounds.
Such a query takes about twice as long. So what a query pays for ingest follows the rows that wait for the directory.

The first ranking could go, since the look covers the same cells. But a query for new rows would then have no good cut until its end, and the look alone would have to find its hits. That needs the whole corpus, and was not tried.
