# The edges of a window on computed times

## Problem

Two frames that are one second apart seldom differ by exactly 1. [W230](bugs/W230-a-window-lost-an-edge-frame.md) allowed for one rounding of the hit's value, and lost edges on products, sums and widened floats ([W605](bugs/W605-edges-on-doubles.md)).
The distance has to give way by the error that the times can have, and by no more, since sensors' times are uneven and may lie just outside.

## Options

Only the chosen one was built. The figures are worked out, for a window of one second.

| Option | Outcome |
|---|---|
| A few steps of the column's type | Loses widened floats, whose steps are 500 million times as large, and sums, which drift by half a step for each frame |
| A fixed share of the distance | Sums of floats need 1e-4. That takes in a row at 11.0001 s from one at 10 s in any column of doubles |
| The geometric mean of the distance and a step | Suits the widest range of rates, but gives seconds since 1970 a quarter of a millisecond |
| The steps of floats wherever the hit's value is a float | Whole and short numbers are floats too, so 10.0 would reach the double 11.000001 |
| The steps of the coarsest grid on which *both* values lie | Chosen |

## Choice

There are three grids: doubles, floats, and the multiples of 2^-22 that differences of seconds since 1970 are. The column's type has no say, so a promotion changes no window.
The distance gives way by the greater of two errors:

- Rounding is two steps. It counts for at most a quarter of the distance and of 1, so whole numbers stay exact.
- A sum's drift is 64 steps for each unit of the distance, which covers 128 frames a second. It is at least 5e-10 of the distance, which covers any clock of doubles that starts at 0, and at most 0.00025.

| Times | Give way, in a window of 1 s |
|---|---|
| Doubles under an hour | 0.5 ns |
| Seconds since 1970 as doubles, and their differences | 15 µs |
| Floats at 10 s | 61 µs |
| Floats from 32 s to half an hour | 250 µs |

The rows near a value are thus no range. Segments look for the range that holds them, and then test each row beyond a clip's outer hits.

## What remains

- A sum of floats drifts by more than 250 µs a second after about four minutes at 30 frames a second. Those times are then truly too far apart.
- Floats at 1,000 frames a second have two steps to a frame after about an hour, so a window may gain a frame.
- Times that were rounded to milliseconds are taken as they are written.
