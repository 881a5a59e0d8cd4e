# Paging one hit a group

## Problem

Pages with `distinct_by` ranked the groups from the start and skipped as many as had been returned. If a segment was unreadable on one
page, the offset pointed elsewhere: groups repeated, and readable ones were lost. Each page also cost as much as all before it.

## Options

| Option | Outcome |
|---|---|
| Start after the last hit, as other exact rankings do | Not enough. A group's later rows lie beyond that hit too |
| List every returned group in the cursor | Right under any fault, but a million groups make a cursor of over 8 MB |
| Ask the segments which groups have a row before the last hit | Right at any depth, but every segment must answer, so `allow_partial` would fail on page 2 |
| Skip a segment on all later pages once it was skipped | Hides rows that have become readable again |

## Choice

The first three together. A page starts after the last hit. The cursor lists the first 10,000 groups, as it already did for vector rankings.
Past those, a second round asks for the best row of each candidate group, and that round is whole or fails. It is the ordinary ranking
step restricted to some groups, so no new step was needed.

The first version resolved an address for every row that it passed. The fourth page of 5,000 episodes on 10M rows took 1,660 ms of CPU. One pass
that keeps each group's first row, by the ranks that the filter index already has, brought that to 300 ms. Both are means of three queries on a
busy machine. BM25 has no such ranks, and still walks its rows.
