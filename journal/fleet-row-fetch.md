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

## In detail, as of commit 6fa6e016

### The page map

While it scans a data file, the indexer records the file's schema and, for every column, each page's byte range, first
row and checksum. The owner keeps this map in memory, so a fetch never reads a footer.

| Column | A fetch reads | The owner caches |
|---|---|---|
| Narrow: under 256 bytes a row, or 2 KiB for text | the page, and its dictionary if it uses one | the page on disk, in compressed pieces of about 4 KiB of values. Owners load these ahead of queries. A disk that lacks room for all gets only those that store up to 64 bytes a row |
| Vectors | a piece of the page, 4 to 8 KiB | hot rows, in memory |
| Other wide columns | the page | hot rows, in memory |

The indexer does not download a binary column that stores over 64 bytes a row and 64 KiB a row group. It takes the pages
from the file's offset index. Such a page is checked by the CRC in its header, which Spark writes. Without one, no reader can tell a damaged value, so a node caches only the hot rows of such a column, and for one minute. PyIceberg writes no offset index: there, the first query that selects the
column streams that row group's chunk once, and the owner keeps its map.

A fetch that finds damage starts again once, with the same maps. If it finds damage again, the query gets `corrupt_file`.

PyIceberg puts up to 20,000 pictures in one page. A page of strings or binary values, or of lists of them, is decompressed a little at a time if it then takes over 32 MiB.
Only the wanted rows are kept, and each pass over the page serves all the fetches that wait for it. A narrow column's page is still cached if it has no dictionary, is stored in up to 64 MiB and takes up to 128 MiB.
A node reads one such page of over 64 MiB at a time, and one of 520 MB takes about 2 s. With Snappy, LZ4 or a delta encoding, the page is held whole.

Ranges within 64 KiB of each other share a request, and concurrent fetches share the load of a page. A read that stalls
is [sent again](../docs/load.md), like any other. A fetch of more than 32 MiB from one file
takes several waves. A node's waves hold at most 256 MiB of stored bytes at once, and decode one page a core.

Caching a narrow page costs about five times as much CPU as decoding it. Once the disk cache is full, it therefore admits one missed page in 16,
which favours the pages that are missed often.
