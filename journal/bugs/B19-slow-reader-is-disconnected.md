# B19: a client that reads slowly is disconnected (a limit)

**Found by** a model tester.

**How it shows.** A client that reads a long batch at under about 2 kB a second is cut off after 65 s.

**Cause.** The node disconnects a client that takes no byte for 65 s, since its answer holds memory. But the client's kernel announces room only once most of its buffer is free, and says nothing of the reads before that.

**What was tried.** We sent without end to readers on loopback, and noted each second how many bytes they had acknowledged, for 200 s.

| The reader | First sign of reading | With segments of 1,400 bytes |
|---|---|---|
| Stopped | None | None |
| 300 bytes a second | None | 9 kB after 24 s, and then none |
| 1 kB a second | After 129 s | 9 kB after 7 s, and the next after 136 s |
| 2 kB a second | After 65 s, and every 55 s from then on | Gaps of up to 64 s |

So counting the progress ourselves, in place of `TCP_USER_TIMEOUT`, sees no more, and nor do smaller segments.

**Why it is a limit.** For 65 s a slow reader and a stopped one send the node the same packets, so it cannot drop the one in that time and keep the other. A longer limit only lowers the speed at which
this happens, and lets stopped clients hold memory for longer. The answer lacks its `done` line, so the loss is never silent, and `resume` gets the rest.

We also built a node that keeps such a client until a query lacks memory, 32 others are paused too, or an hour has passed. The test below then passed.
It was not kept, since it gives up the promise that a client which takes no byte for 65 s is disconnected, and lets a stopped batch pin its snapshot for that hour.

**A model tester tried again to refute the proof.** A node could write the rest of the answer to its disk and free the memory, but it would then keep a stopped client too. So the proof stands only as long as the promise to disconnect after 65 s does.

**A second check** watched the peer's window in `TCP_INFO` as well, also with segments of 536 bytes and writes of 256. At 300 bytes a second, each set-up had over 100 s in which neither figure moved.
The request's own deadline would not help, since it is at most 60 s. [HTTP](../../docs/http.md) states the limit.

**Test.** `test_a_batch_that_is_read_too_slowly_is_cut_off_visibly` in `tests/test_slow_readers.py`.
