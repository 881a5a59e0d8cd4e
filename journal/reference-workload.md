# The generated table and the check of the answers

## The problem

Every figure comes from one generated table. If its vectors are easier than real ones, its pages
smaller than real writers', or its checker shares a bug with the product, the figures are worthless.
It also has to be fast: 10M rows for each comparison, and 200,000 rows a second for ingest.

## Vectors

The targets are the median distances of ResNet-18 embeddings of 1,000 real robot clips: 0.115 to the
next frame, 0.354 thirty frames on, 0.561 within a scene and 0.752 between random frames.

The obvious model is a random walk within each episode. It was not built: a frame then costs its whole
episode, so shuffled tables, relabelling and query vectors would each need a path of their own. Instead
a frame interpolates between key directions 4, 16 and 64 frames apart, and a direction is a slice of
one pool of normal numbers. Any frame is then about ten multiply-adds of a vector and a rotation. A test
holds all four medians within 4% at 100, 256 and 768 dimensions. At 256, the first principal axis has 6%
of the variance and the first 32 have 55%. Only the medians were fitted; the spectrum is a guess.

Raw query vectors come from episodes that are not in the table, since a row's own episode is an easy
cluster to find. This is hard for a plain IVF. At 1M rows, Lance's default IVF_SQ needs 112 probes for a
recall of 0.96 on the typical query, and without a filter it gets there only by reading raw vectors.
An earlier trial of Lance, on a generator with 32 latent dimensions and 64 scenes, took 10 CPU ms a
query; figures from that generator do not carry over.

## Pages

We expected PyIceberg to write v1 data pages. A real file from PyIceberg 0.12 on pyarrow 27 has v2
pages, so that is the default layout and v1 is an option. The vector column at 256 dimensions, in
uncompressed bytes:

| Page | PyIceberg | `sandbox write` |
|---|---|---|
| Dictionary | 2,176,264 | 2,175,988 |
| Its two data pages | 1,017,815 and 305,976 | the same |
| Plain pages | 1,056,787 | 1,056,787, or 1,125,730 where a batch ends |

Narrow columns have 20,480 rows a page against 20,000. The Spark layout was not compared with a
file from Spark. Writing 10M rows took 25 s on eight threads of a busy
machine, at about 14 CPU µs a row.

## The check

A scan for each sampled answer, or for each snapshot, is too slow while a writer commits every second.
So one pass reads the union of the snapshots' files, with a mask of live rows for each snapshot. BM25's
statistics are known only at the end of that pass, and a common word matches millions of rows. Rows with
the same length and word counts score the same under any statistics, so the pass keeps the first ten of
each such class. 1,200 queries on 1M rows take 37 CPU seconds.

The first probe of commit-to-searchable took any refusal as "never". Under load that measured the 429s,
not freshness. It now asks the nodes in turn for up to a minute.

## Tuning Lance

Smaller partitions looked likely to suit near-duplicate episodes. They do not, because the typical
query's filter leaves few rows and they lie in all partitions. At 1M rows and a recall of 0.96, on a busy
machine, so that differences under about 20% mean nothing:

| Lance index | CPU s to build | CPU ms a typical query, at its best setting |
|---|---|---|
| IVF_SQ, default partitions | 15 to 21 | 24 |
| IVF_SQ, 32,768 rows a partition | 8 | 34 |
| IVF_SQ, 1,024 rows | 45 | 29 |
| IVF_SQ, 256 rows | 405 | 50 |
| IVF_RQ with 7 bits, 1,024 rows | 81 | 52 |

Without a filter, 7-bit IVF_RQ with default partitions won (22 against 35 ms). So the benchmark builds
both with default partitions, and lets Lance use the better for each kind of query.

## Finding the peak rate

The first search began at 400 q/s and halved after a failure. On two busy cores, four of five peaks came
out just under the last rate that had failed on the way down (48 after 50, 193 after 200), for Lance and
for lakepin alike, which suggests that an overload spoils the next trial. The search now starts low, and
an unmeasured trial at a safe rate follows each failure.

## In detail, as of commit 6fa6e016

### The table

`sandbox write` makes an Iceberg v2 table of robot frames. Each row follows from the seed and its
`frame_id`.

| Column | Holds |
|---|---|
| `frame_id`, `episode_id`, `captured_at` | Episodes of 100 to 300 frames, at 30 frames a second |
| `embedding` | Unit vectors. Neighbouring frames are near-duplicates, and so are the episodes of a scene |
| `site`, `robot_id` | 20 sites whose scenes look alike, with 25 robots each |
| `model`, `outcome`, `reviewed` | Labels that 1 to 50% of the rows have. `outcome` may be null |
| `notes` | The episode's instruction, then Zipf words of the episode and of the frame. 2 to 3% say "slipped" |
| `video_uri`, `thumbnail` | Not indexed. The thumbnail is a 32 × 24 PNG. The video exists only in `lakepin demo`, which serves it and passes its address as `--videos` |

`--streams 6667` makes a new table whose rows arrive as a fleet sends them: that many episodes are under way at a time, on average, and each
sends its next frame in turn. The rows are the same as without it, except that the last episodes are unfinished. The table remembers the number,
so that later appends go on with those. Queries take their examples from the finished ones, so give the table over 300 rows for each stream.

`--vectors` chooses how the embeddings are made. The table remembers the choice.

| `--vectors` | A frame is | Scenes | Rare events |
|---|---|---|---|
| `gaussian`, the default | A sum of random directions for its site, scene, episode and motion, with the distances of real robot clips | 5,000, and one for each 100 episodes once there are more than 100M rows | Yes |
| `curved` | A point on a smooth path in 32 dimensions, which sines bend into a curved sheet. Scenes overlap | The same | Yes |
| `plain` | As with `gaussian` | Always 5,000 | No |

A rare event is something unusual that is in view for a moment. One frame in 1,000 shows one. All
events of a kind move their frames in the same direction, and a kind occurs in about twelve unrelated
episodes, however large the table is. Depending on its kind, an event lasts from 1 to 40 frames, and
adds a step of length 0.25 to 1.5 to a frame of length 1.

`--layout` cuts Parquet pages as PyIceberg does (the default), as Spark does, or small. `--rate` keeps
appending. `--relabel-every`, `--compact-every` and `--expire-every` add position deletes, compaction
that reorders rows, and expiry that honours tags and deletes files. `--delete-share` deletes rows at random.
Every commit prints a line of JSON.

### The load

`sandbox load TABLE --node URL,…` sends Poisson arrivals and prints a table by kind of query.
`--help` lists the kinds. `like-unlike` (examples with counter-examples) and `one-an-episode` (`distinct_by`) are sent
only if `--kind` names them. Half of the queries are the typical one: a vector, a word, a model and
`reviewed`. Where the table has rare events, 2% of the queries seek one, either by a text prompt's vector
or by an example frame from another episode. 30% come from a fixed popular set, by Zipf's law, and over 60% never repeat.

Afterwards it checks about 100 answers of each kind against a full scan of the snapshot that each
names. The scan has its own code for manifests, deletes, tokens, BM25, predicates and distances. An
answer is wrong if it has too few or too many hits, a dead or unmatching row, a wrong field or score,
or the wrong order. Recall counts a tie with the tenth row as found. Answers whose snapshot has
expired by then are reported as unchecked.

While the table changes, it also times each snapshot from its timestamp until a node answers from it.
`sandbox queries` prints the same queries, with exact answers, for measuring other systems.

### The store

One process sustains 25,000 reads of 4 KiB a second. In six runs of
`cargo bench -p lakepin-sandbox --bench store_rate` on a 32-core AMD EPYC, the median was 80 to 81 ms
and the p99 126 to 150 ms, of which the delay is 75 and 119.
