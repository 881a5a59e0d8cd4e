# Overload and hot nodes

## What to shed by

A query spends about 110 of its 115 ms waiting for the store, so a fixed bound on queries in flight is either
too low for a slow store or too high for full cores. A node instead measures how late a sleeping task wakes,
and cuts its bound while that delay stands.

| Signal | What happened |
|---|---|
| The least of four probes is over 5 ms | Shed at about 60% of four real cores. Bursts of 429s ended BM25 trials at 1,300 q/s on nodes that could answer 2,300. |
| The least of six is over 12 ms, and peers report theirs | At 1.4 times the peak, 32 to 79% of the peak was answered. At 2,400 q/s of the mix on 8 cores: 546 q/s answered at 14.6 CPU ms each, and the slowest failures took 5 s. |
| Most delays of a round are over 25 ms, three rounds running | The same run: 1,029 q/s answered at 7.7 CPU ms each, which fills the cores, and 99% of failures within 50 ms. |

The probe alone was the wrong guess. Queries waited for seconds in sockets and in the runtime's queues while one
probe in six still woke on time. And a peer that was silent for 200 ms counted as down, so its work went to a
colder owner as well. Now every reply says how long its answer took, and the rest of the round trip is the
delay. A peer whose queue stands is not replaced for being silent.

Cuts are felt only once the queue has drained, so repeated ones would overshoot. They stop at the present rate
of answers times 200 ms.

Owners never shed a query that is under way, since its other owners' work would be lost.

## Hot nodes

Every ranked query asks every segment, so load follows nodes more than segments: a node is hot when it owns
too much, or has too little processor. The second owners of its segments then take half of their queries.
That is done only where the disks hold both copies. A cold owner reads tens of megabytes for one query, which
would turn a slow node into a collapse (see [cold-start.md](cold-start.md)). A third owner was not built: it
would be cold for the same reason.

`bench/failure.py --fault starve` leaves one of three nodes a single core, 5 s into 15 s of 700 q/s on 1M
rows. One run each, on a machine busy with builds:

| Disks | p50 | Slowest | Shed |
|---|---|---|---|
| Too small for both copies, so no relief | 302 ms | 1,773 ms | 0 |
| Twice as large | 121 ms | not recorded | 1.4% |

Both ran with the second signal above, which missed the starved node's queue in the first row.
