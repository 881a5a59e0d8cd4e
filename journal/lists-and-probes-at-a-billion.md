# Lists and probes at a billion rows

The aim was to halve the vector stages. **It is missed by far.** One kind lost a large cost that was a mistake, the lists are a sixth faster, and scans read a fifth fewer blocks.
In one process at 72M rows, the mix's time is the same within the noise. No ordinary query reads fewer entries or marks than before.

## Where the time went

These are means of 24 explained queries a kind, from [the run at a1f476e9](billion-at-the-users-rates.md). Times are CPU ms without the coordinator's.

| Kind | Entries, median | `cells` | Marks, median | `marks` | `scan` |
|---|---|---|---|---|---|
| Typical | About 50,000 | 17 | 485,000 | 10 to 11 | 31 to 40 |
| `vector-own` | About 500,000 | 17 | 485,000 | 10 | 17 |
| `prompt` | 3.3M | 87 | 8.4M | 114 | 59 |
| `rare-prompt` | 6M | 110 | 0.4M to 8.3M | 58 | 19 |
| `rare-like` | 1.2M | 185 | 450,000 | 98 | 30 |

## How it was measured

The machine was a virtual AMD EPYC with AVX-512, under a load of 30 to 90, so equal runs differed by up to half. Trust the counts. No harness on one machine has a billion rows with marks.

| Name | Command | What it lacks |
|---|---|---|
| 72M | `corpus reference --rows 72000000 --segment-rows 1000000 --nodes 16 --stripes 6 --shards 2 --ranker directory --queries 100` | The size |
| The directory | `directory_cost --rows 1000000000 --segment-rows 4000000 --stripes 6 --levels 1 --shards 8 --queries 40 --threads 3`. Its true hits were not sought | Marks, scans and recall |
| The small pool | The first with 36M rows, 8 shards and 60 queries, after `experiments/small-pool.patch` | The size |

The generator takes its directions from a pool, so at a billion rows each repeats many times. The patch makes that so at 36M. It then shows two things that real machines did and 72M rows do not:
3% of the new frames take the closer look, and prompts follow their witnesses through five rounds.

## What each change gains

| Change | Gain by itself | Reads other cells or marks |
|---|---|---|
| A test such as `episode_id <> 7` is judged by the few labels that fail it. It had gathered nearly all labels of every shard, once for the list and once for the probes, only to find that they rule out nothing | At 72M, the list of `rare-like` on a first pass fell from 14.2, 10.3 and 11.0 ms to 6.3, 4.1 and 5.7. The labels grow with the table | No. Its share of matching rows differs slightly |
| The kernel for AVX-512 has no call for each sixteen codes, and takes adjacent codes from one address | The directory: the mix from 6.6, 8.3 and 8.2 ms to 5.8, 6.8 and 6.3, and a prompt from 37, 47 and 46 to 32, 36 and 34 | No |
| A scan keeps what its finished cells held across a wave | At 72M with `--from-disk`, scans from 3.9 to 4.1 ms to 3.6 to 3.8. I had guessed a third, but the cells that need a block hold half of the rows, and a second pass finds the signs in the processor's cache | No |
| A search's probes go to the owners that made its list, which have its sets in memory | Not timed | No |
| The head and the first bar are forecast from all stripes' cells together | See below | Yes |
| Whether a remote query's own residuals could make a hit is judged in whitened lengths | See below | Yes |

At 6M rows of 768 dimensions in three stripes, all of them took the mix from 5.0, 5.3 and 5.3 ms to 4.5, 4.8 and 5.2, at a recall of 0.999 either way.

### The forecast

The head had ended where the luckiest stripe said, and the bar was the mean of the stripes' guesses. Five stripes in six lack the query's scene, so the bar was loose. Both errors grow with the stripes.

| At 72M | Blocks | Calls | Named cells | Recall |
|---|---|---|---|---|
| The mix | 356 to 290 | 31.4 to 30.1 | 1,235 to 1,390 | 0.997 to 0.998 |
| `typical-like` | 214 to 183 | 35.5 to 33.2 | 1,679 to 1,807 | 0.999 |
| `anti-correlated` | 1,345 to 1,242 | 32.5 to 30.0 | 808 to 949 | 0.987 to 0.991 |
| `prompt` | 1,387 to 1,252 | 34.3 to 34.7 | 2,625 to 4,384 | 0.996 to 0.999 |

These are about the counts of one stripe. So it trades cells for blocks, calls and recall, and prompts scan more than they did.

### The deep probe

A remote query reads 6% of all marks if a long residual could lift an ordinary cell to its last hit. That compared plain lengths. But a probe finds the marks that have its whitened direction, and whitening
lengthens a prompt about 1.3 times as much as a difference of rows. So the marks that agree with a prompt lift their rows less than the rule assumed.

The deep probe waits for the hits only on large tables, so the corpus hardly meets this rule. These are thousands of marks at 72M in one shard, with `--rule probed_marks=4` to make it wait. No recall changed.

| | `prompt` | `rare-prompt` | A row minus its episode |
|---|---|---|---|
| Before, and after | 457, 437 | 217, 157 | 386, 390 |
| With `remote_lift=0.55`, as if the hits lay further out | 444, 343 | 177, 142 | 311, 299 |

### Recall

All 116 cases, `real` and `blends` ran with 500,000 rows, seed 7102, 20 queries a kind, three stripes of two shards and the directory as the ranker. The first 60 also ran on seed 7101 with `mixed`, before the last change.
The mean was 0.999. Five kinds had under 0.97, and were repeated with 200 queries.

| Case and kind | 20 queries | 200, before | 200, after |
|---|---|---|---|
| `glimpses:l2`, one a station | 0.950 | **0.969** | **0.967** |
| `events:l2:lengths`, a prompt for 6 frames of 1.2, one an episode | 0.955 | 0.985 | 0.983 |
| `common-mean:dot:commits`, noise of 0.25 on a commit of 200 | 0.960 | 0.992 | 0.989 |
| `faint-stills`, a prompt for 0.25, one an episode | 0.965 | 0.990 | 0.990 |
| `curved`, a row across a gap | 0.950 | 0.995 | 0.995 |

The first keeps the promise, but misses 0.97 with and without these changes. [A tester](checking-three-changes-of-the-search.md) later traced it, and made new shapes against the last two changes.

## What did not pay, or was not taken

| Idea | Result |
|---|---|
| Reading a deep probe's lists in the order of the memory | Nothing, at 72M |
| No huge pages, as a cause of the real machines' slowness | The directory was 2 to 30% slower without them, so they do not explain a factor of three |
| Allowing a loss of 10% or 30% in the cells | `typical-like` names 1,238 or 1,055 cells in place of 1,679, at 0.997 and 0.996. So the estimate is far too high there. But `anti-correlated` has only 0.965 at a billion rows |
| A chance of 0.5 in place of 0.8 for the deep probe | A prompt reads 267,000 marks in place of 849,000, and loses nothing. A row minus its episode falls from 0.987 to 0.984. With no deep probe at all it has 0.970 on the small pool. It is a plain sale of recall |
| The exact share for that chance, in place of doubling | Not built. By arithmetic it reads 40% less at a billion rows, at a chance of 0.80 in place of 0.88 |
| No probe of the bulk if its marks could lift only the best 2% of the cells | Not built. Where one camera of a hundred is the query's own, all its hits lie in 1% of the cells |
| The same, judged by the best unscanned cell | Not built. By arithmetic, that cell lies about as far behind the last hit as an ordinary residual lifts, so it would seldom apply |
| Probing in the call for the list | Not built. On real machines the `marks` calls cost little beside their search, and new values need the seed from the nearest stripe |

## What stands in the way

**Both stages wait for the memory, and I found no safe rule by which to read less.** A typical query reads 9 MB of groups, 142,000 scattered lines for its entries, and by arithmetic 320,000 for its marks.
A bare loop here took 6 to 7 ns a line in runs of six lines, which is a list of marks, and 4 to 5.6 in runs of 41. So the probes need over 2 ms on this machine.

The same typical list takes 3.5 ms on a quiet core here, 5 to 8 on a busy one, and 10 to 17 on the real machines. That last factor was not traced. Part of it is the first use of a word's sets in 48 shards.

- A stripe's eight shards have the same keys, so an owner could keep each key's marks side by side. By that loop and arithmetic, probes would take about 45% less and find the same. [That is built since](joined-marks-and-reads.md).
- The stopping rule expects 5 to 10% of a typical query's hits behind its first scan in many searches. Yet with ten times the allowed loss, typical queries lost at most 0.3% more at 72M. A better estimate would save a third of their cells and five calls.
