# Counting and paging within a distance

## Problem

`max_distance` must never count a row beyond the limit, must find 95% of those within it, and must page past 10,000 hits with a cursor of
bounded size. The index holds only codes, and an exact score costs a read of the table.

## Options

| Option | Outcome |
|---|---|
| Count by the codes' estimates | Needs no read, but counts rows that lie outside. Rejected |
| Read every candidate's vector, and keep the ranking in memory | Simple, but a count of 100,000 rows would read 100,000 vectors. Not built |
| Make the bounds certain, and read only the rows whose bounds hold the limit | Built |

## Choice

An ordinary search with a ceiling finds the rows. An exhaustive search among just those makes their bounds certain. The same comparison with
a score serves counts, against the limit, and deep pages, against the last hit. A page with counts is ranked among the counted rows, so its
hits and its count cannot disagree.

A plain page within a limit needs none of this, and is an ordinary search. So the first 10,000 hits are listed in the cursor, as in any vector
ranking. Later pages go by score and leave those out.

The coordinator holds all candidates, which is why counting ends at 1,000,000. Counting the certain rows on their own nodes would lift that. The
cost that remains is the doubtful rows: where the limit cuts through the bulk of the table, most candidates lie close to it.
