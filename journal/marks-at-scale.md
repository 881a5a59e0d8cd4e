# Why the marks cost five times the prediction

At [a billion rows](billion-with-marks.md) the marks took 28 CPU ms a query, where 5 were predicted. Both their count and the cost of each were wrong.

## The count

By arithmetic, an ordinary query reads 275,000 to 385,000 of those 123M marks. The mean was 2.05M. A remote query probed deep enough for a fixed chance at a fixed cosine, which is about a tenth of all marks however many they are.
Prompts and frames that show a rare event are remote, and are 6% of the mix. The nodes' logs of slow queries, which under overload were a fair mixture of kinds, show who paid.

| Shape | Queries | CPU ms: median, 90th percentile |
|---|---|---|
| A vector, a word and a filter | 5,884 | 62 to 66, and 112 to 122 |
| A vector and a filter | 2,273 | 50 and 102 |
| A vector alone, of which a third are prompts | 1,818 | 62 and 445 |
| Like a frame with a rare event | 157 | 290 and 378 |

Remote queries explain about 0.8M of the mean. The rest was not traced. It may be chance among the 64 explained queries, or probes that follow the generator's repeated directions.

That depth is for a query that is made of residuals, such as a difference of two frames. Such a residual lifts its row by a fixed amount, while the hits that chance brings get better with the table.
So a probe that would take over four times as long as the usual one now waits for the hits. It is made only if a long residual could lift any but the best 2% of the cells to the last hit.
The first probe's own sightings tell how the cells' keys are spread.

| 100M rows of 64 dimensions: thousand marks, and recall | A prompt | Like a rare event | A row minus its episode |
|---|---|---|---|
| Always deep | 1,106 / 0.997 | 271 / 0.983 | 1,123 / 0.998 |
| A lift of 0.8 long residuals | 1,234 / 0.997 | 203 / 0.983 | 1,171 / 0.998 |
| **0.7,** with the fix for [W126](bugs/W126-things-as-faint-as-the-noise.md) | 1,014 / 0.997 | 170 / 0.983 | 416 / 0.998 |
| 0.6 | 748 / 0.997 | 170 / 0.983 | 298 / 0.998 |
| Never deep | 230 / 0.997 | 170 / 0.983 | 248 / 0.998 |

By arithmetic, prompts of 64 dimensions stop going deep at about a billion rows. At 256 dimensions they still do, and should: their hits lie only half as far from the ordinary cells. Neither was run.
A probe that waits and is then needed costs a round.

## The cost of each

A mark took 13 ns on those machines, and the prediction had 5. Its loop had been timed on marks that nearly all fail the count of bits. But the best lists are chosen for agreeing with the probe.
By arithmetic 30% of their marks pass that count at 64 dimensions, and 3% are scored. Each of those took a mispredicted branch, two binary searches, an allocation and about ten reads that waited for one another.

Now the count names the passing marks, all tiers of a shard are one run, and each later step is one loop over all candidates. A probe also tests its few entries in each set, where it had intersected the sets again.
Those steps were not timed alone. The three builds below ran side by side on a busy machine, and each field has two warm passes.

| CPU ms of a typical query's probes | 10M rows of 256 dimensions | 100M of 64 |
|---|---|---|
| Before | 0.28, 0.29 | 1.24, 1.24 |
| In batches, with the passing marks appended without a branch | 0.51, 0.61 | 0.96, 1.01 |
| **The same, with a mask stored for each line and read in a second loop** | 0.28, 0.24 | 0.66, 0.64 |

The last two lines read 9% more marks at 256 dimensions, for W126. The second was a wrong guess: its loop stored to a place that depended on the line just read. That seems to hold up all later reads, as it does where a host forbids loads to pass stores.

## Who does the work

There were 16 copies of all stripes together, so the 17 stripes of ten billion rows would have had 34 owners. One stripe of that size (`directory_cost --rows 588000000 --times 17 --dimensions 64 --stripes 1 --levels 1 --shards 16`)
puts the mix's lists at 48 CPU ms, and a prompt's at 260 to 340. Slower cores would have spent most of those owners' time on them.

| Option | Verdict |
|---|---|
| **At least four copies of each stripe** | 136 owners. Each further one holds 2.8 GB in memory, and 1.7 GB of sets on disk |
| Four times the stripes | No further bytes, but 100 further calls a query. 17 stripes already take 3.1 rounds at 100M rows, where one takes 2.6 |
| As many copies as the nodes have room for | A lost zone would drop warm copies just when they are needed |

Telling the compiler the length of a code of 64 dimensions took those lists from 48 to 35 ms, in one run each. The stages that it does not touch were 15% quicker in the second run too.
