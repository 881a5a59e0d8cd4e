# Does recall hold at 768 dimensions on a large table?

## The question

[Up to 48M rows](prompts-on-long-vectors.md), prompts at 768 dimensions have a recall of 0.99, but their misses grow with the table, and a model of a billion rows found only 0.63 of their hits in the first list.
Does each kind of query keep 0.95 at 360M rows in a fleet's order, and where does the trend lead? That table takes 1.1 TB, and one machine holds a tenth of it.

The disks set the smallest cluster: 72 store machines of one core, 30 query machines of 4 cores for two copies of the index, and 24 cores for the driver and the indexers.
The same machines first take 36M rows, which gives the trend its other point. The plan is 40 minutes, or about 145 core-hours. Both were rehearsed on one machine.

    bench/run.py fleet_run build load check --rows 360000000 --share-rows 1000000 --dimensions 768 --kinds … \
      --rate 40 --ingest 0 --steady 100 --lost 0 --returned 0 --check 220

## Predictions

They were written before the run.

| Rows | Recall of prompts | The lowest other kind | CPU ms for a prompt |
|---|---|---|---|
| 36M | 0.99 | 0.98 | 60 |
| 360M | 0.95 | 0.965 | 400 |

## The run

It took 41 minutes and 153 core-hours, with a plain release build of 5183bda3. Every figure is one run. Three of 75 store machines were left out beforehand, since their hosts took 15 to 20% of a busy core.

**In a fleet's order, 36M rows already failed.** Of 80 queries a second, 59% timed out or were refused, since a search scanned a third of the table. The cause was [the order of a commit's files](bugs/H790-files-in-the-order-of-their-names.md), which is fixed since.
The 1,464 answers that came were right, with a recall of 0.997 or more, which says nothing of a search that reads so much. So the large table was written episode after episode, as the earlier sizes were.

**At 360M rows every kind kept the promise.** None of 3,721 queries failed, and none of 3,399 checked answers was wrong. The index took 571 bytes a row, in 180 segments.

| Kind | Checked | Recall |
|---|---|---|
| `one-an-episode`, of which some are prompts | 182 | 0.972 |
| `prompt` | 192 | 0.979 |
| `anti-correlated` | 210 | 0.980 |
| The other eleven kinds with a vector | 190 to 229 each | 0.994 to 1.000 |

The plan asked for 200 prompts, and the sample happened to have 192. The 229 prompts for rare events all had every hit.

## The trend

| Rows | 3M | 12M | 48M | 360M |
|---|---|---|---|---|
| Prompts' missed hits | 0.1% | 0.4% | 1.0% | 2.1% |

The first three are of one process, and rest on 1, 4 and 10 missed hits. The last rests on 40. The exponent falls from 0.8 to 0.37 on the way.
If it stays there, prompts pass under 0.95 at about four billion rows, and have 0.89 at thirty. If each factor of 7.5 adds 1.1 points, as the last did, they have 0.955 at thirty. **So the promise is not safe at the user's size,** which is [W791](bugs/W791-recall-of-prompts-falls-with-the-size.md).

## Where the time goes

| Phase | Half, 90% and the last, s | Programs | Kernel | Disk | Host | Idle | Why the last was last |
|---|---|---|---|---|---|---|---|
| Writing 1.1 TB | 262, 273, 279 | 27% | 12% | 0% | 11% | 49% | Its host took 15% |
| The first indexing | 223, 241, 242 | 18% | 22% | 0% | 12% | 48% | Its host took 23% |
| The directory, while nodes copy | 161, 199, 218 | 11% | 23% | 1% | 12% | 54% | Not found |
| The full scan | 579, 652, about 1,000 | 78% | 9% | 0% | 6% | 7% | Its host took a third, and it had a late share |

The shares are of the query machines' cores. Their busy time, which is the limit, is about 110 s for writing and 100 s for indexing.

These are the means of 64 explained queries of the mix, which cost 66 CPU ms at 300 a second. The limit is 6.3.

| Stage | Calls | Work | CPU ms | Limit |
|---|---|---|---|---|
| `cells` | 3.2 | 156,000 entries | 13.1 | 0.7 |
| `scan` | 38.9 | 3,200 cells | 20.6 | 3.2 |
| `marks` | 3.6 | 1.1M marks | 9.9 | 1.8 |
| `rows` | 4.6 | 4.5 reads | 4.0 | 0.5 |
| Other stages, sockets, HTTP and the runtime | 2.9 | | 18.5 | |

Those loads ran while one query machine still took part in the full scan, on a host that withheld a third of its time. With two copies, that one machine gave the cluster a p99 of 2.8 s at 400 queries a second, although only 26 of 120 cores were busy.
