# The row fetch on a fleet's table

`bench/fleet_table.py` asks one node 50 times a second for ten random rows with their vectors of 256 dimensions, on the slow store and with the reference caches.
The machine was busy, and each figure is one run. A plain table of 500,000 rows gave a median of 125 ms, a p99 of 137 ms and 0.04 MB a query.

## A long text that no query selects

Owners warmed every narrow column, and a text of 1 KB a row counts as narrow. It filled the disk, the short columns were dropped with it, and an idle node downloaded it again and again.

| Option | Outcome |
|---|---|
| Warm the columns that queries select | Not built. A new node knows of none, and one query would keep the text in for good |
| Count such a text as wide | Not built. A table that has room for it, and selects it, would read a page for each hit |
| Leave long texts out once the plan finds too little room | No gain by itself: 1.17 MB a query against 1.19. No file was ever whole on the disk, so none was measured, and the plan went on with its guess |
| The same, also when a full disk has dropped a file's pages | Chosen. 0.045 MB a query, and a p99 of 133 ms. The first, wasted copy still takes the node to 935 MiB |

## Small files

Only 2,048 page maps of small files were mounted ahead, so most queries on 10,000 files took a second wave, which `explain` did not count. The memory for page maps bounds them anyway, so the
limit is gone. The median fell from 205 to 128 ms. The p99 fell from 248 to 213 ms, which is still more than half above the plain table's, and was not traced.

## Pictures in one huge page

PyIceberg checks a page's size every 20,000 rows, so 20,000 pictures of 26 KB make one dictionary page of 520 MB. It was read by one request and held twice.

| | A picture | The node's peak memory | Other queries' p99 |
|---|---|---|---|
| The whole page at once | 6.3 to 7.5 s | 1,148 MiB | 149 ms |
| Decompressed as it streams by, with unwanted values emptied | 1.3 to 1.5 s, and 2.6 s for the first | 266 MiB | 144 ms |

No other query failed in either run. Each picture still reads the whole page. Pieces of it could be read as those of vectors are, if the first pass recorded where each value lies. That is not built.

## Vectors that are read whole

Gzip, byte-stream-split and doubles cost 6 to 7 MB a query. Gzip refers to earlier output everywhere, and doubles that were floats are full of matches, so neither can be entered in the middle by a small
recipe. A split page has too many as well: libzstd finds 15,800 matches in 1 MiB of split floats at level 1 and 41,200 at level 3,
against 42,400 and 131,000 in doubles and none in plain floats. A recipe can afford 4,096. Pages of 16 KiB bring all three to 0.15 MB or less, and `doctor` now advises by the codec that the files have.

## A table of 1,500 columns

The default `select` takes every column, so ten rows are 15,000 cells in as many pages. `many_columns` has 100,000 rows of such floats, and asks twice a second.

| The disk cache | Release | CPU ms a query | From the store |
|---|---|---|---|
| Has the reference size, which follows the indexed columns alone | 0.2.0 | 1,108, and all fail at their deadline | 210 MB |
| Holds the columns | 0.2.0 and this one | 114 to 183, with some copying still under way | 2 to 8 MB |

In the first row the cost is Parquet's: a cell cannot be had without its page. In the second, a cell costs 7 µs, of which the two system calls and finding its place on the disk are over half.
Keeping a file's narrow columns by rows would make that one read a row. It would also change how pages are warmed, admitted and evicted, and was not built.
