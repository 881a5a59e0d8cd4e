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
