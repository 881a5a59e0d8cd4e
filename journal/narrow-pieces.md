# Narrow columns in half the room

## The problem

At 10M rows of 64 dimensions, the mix took as much CPU as in 0.4.0, although its search had become far cheaper. Over a third of the profile decompressed Parquet pages of `notes` and `video_uri`
and cut them into pieces again. The reference disk holds 132 bytes a row there, and the index takes 106. The narrow columns took 50 as [LZ4 pieces](page-decoding.md#narrow-columns), and only 22 in their Parquet files.
So seven keys in ten had to read the store, and each missed page is 1 MB to decompress.

## Options

These are bytes a row, from a prototype on 12,000 rows of the reference table. "Endings" stores how much of a text's start is the one before's, and the rest. "Steps" stores an integer less the one before.

| Piece | `notes` | `video_uri` | `frame_id` | `captured_at` |
|---|---|---|---|---|
| LZ4, 2 KiB, as before | 31.4 | 6.6 | 4.1 | 5.6 |
| Endings or steps, then LZ4, 4 KiB | 26.1 | 2.1 | 0.2 | 0.2 |
| zstd, 4 KiB | 18.8 | 2.2 | | |
| **Endings or steps, then zstd, 4 KiB** | 17.5 | 1.6 | | |
| The same with a dictionary for each page | 15.5 | 1.4 | | |
| The Parquet file | 15.0 | 1.4 | 1.8 | 3.8 |

The generator's times are steadier than a real robot's, whose steps would take a byte or two. A dictionary saves little more, and each would have to be read and prepared before its piece.
I had feared that zstd would make every hit dearer, and planned to use it only on a full disk. But unpacking is under 0.5% of the mix's profile, so there is one form.

## What it gained

Two clusters of four nodes ran side by side at 50 queries a second, twice for 8 s, under a load average of 180 to 290.

| A query | Before | After |
|---|---|---|
| The mix, CPU ms | 25.8 and 29.3 | 12.5 and 17.8 |
| The mix, KB from the store | 1,350 and 1,280 | 70 and 107 |
| A key, CPU ms | 5.3 and 5.5 | 2.4 and 2.5 |
| A key's median, ms | 100 and 102 | 6 and 9 |

## A full disk

A full disk took one missed page for every 16 that queries looked up, so one that nearly fits took them all. Each only pushed out another, and packing was then 8% of the profile, against 2% for decoding the missed pages.
Some of that was still the first copy. It now takes one missed page in 16, whatever the hits. A page that is often missed is the likeliest to be that one. This change was not timed.

## Symbols in place of both compressors

In a fleet's order, neighbouring rows share little, so LZ4 left 94 bytes a row. The disks then lacked room, and the nodes turned to zstd just when they were busiest.
Each page now has a table of up to 255 *symbols* of up to eight bytes, as in FSST, and one byte stands for each. A piece has nothing to learn, so it holds 2 KiB and not 4.

These are from a prototype on 63,840 rows of the reference table, on a busy machine. Both columns of a pair begin with endings or steps.

| A row of | Bytes with LZ4 | With symbols | Packing ns with LZ4 | With symbols, and their learning |
|---|---|---|---|---|
| `notes`, in a fleet's order | 58.1 | 38.3 | 200 to 240 | 160, and 30 |
| `video_uri` | 13.5 | 9.8 | 47 | 40, and 10 |
| Seven other columns | 14.5 | 12.4 | 39 | 47, and 55 |
| All nine, episode after episode | 24.8 | 21.3 | | |

| Option | Verdict |
|---|---|
| One table for all pages of a load, which is learnt less often | Not kept. A page's bytes would depend on its load, and the disk fills the gaps of one copy from another |
| Counting pairs in a hash map, over the whole sample in each round | 1.8 ms for a page of notes, against 0.35 to 0.9 in an array and over a growing part |
| A sample of 4, 8, 16 or 32 KiB | 39.7, 38.3, 37.0 and 35.3 bytes a note. A page of 1 MiB gets 8 |

A column of one repeated value now shrinks only eightfold, to about 0.2 bytes a row. A page of 16 KiB pays about 1 KB for its table.
