# What a stretch may hide

The closer look ranks cells by the means of their stretches. A brief, faint thing hardly moves such a mean, and may be too rare for any sample to show ([W811](bugs/W811-glimpses-beside-a-moving-arm.md)).
All that is known of it is that it lies within the stretch's radius. So the look ends with one more round, in which the holders scan every cell where a row at that radius would be a hit, if it leant towards the query with a cosine of 0.75.

These are 64 queries like five frames among other stations, at 1.5M rows with `--ranker directory`, on the seed that the cosine was chosen on. Each field has the recall and the cells.

| `arm-views` | Before | A cosine of 0.65 | 0.75 | 0.85 |
|---|---|---|---|---|
| 128 dimensions | 0.928, 1,425 | 0.986, 2,206 | 0.997, 3,267 | 1.000, 4,557 |
| 512 dimensions | 0.834, 1,422 | 0.978, 2,581 | 0.998, 4,253 | 1.000, 6,430 |
| Glimpses that are half as long | 0.897, 1,396 | 0.963, 2,305 | 0.992, 3,397 | 1.000, 4,705 |
