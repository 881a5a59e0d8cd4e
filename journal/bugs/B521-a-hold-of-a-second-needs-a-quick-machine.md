# B521: The upheavals' last step needed a quick machine (a fault of the test)

**How it showed.** On a busy host, `tests/upheavals` on REST once waited in vain for the pins to shrink to the head.

**Cause.** The last step wrote an overwrite, and started an indexer with a hold of 1 s, so that clean-up would come soon. A version is published only while the snapshot before it has a pin that is under half a hold old, since another planner could release an older one.
So that indexer had to read the table, commit and publish within 0.5 s, and set a new pin each time that it failed. On REST, a pin is also released only within 45 s of the newest snapshot. A success after that left the last pin for good.

| The last step alone | Before | After |
|---|---|---|
| Nothing else runs | Passed, with the pins gone after 4 to 5 s | Passed |
| Each request to the catalog waits 150 ms | Failed. The indexer committed once a second, and never published | Passed |
| Sixty busy loops on four cores | Failed. It published after 41 to 51 s, and the pin stayed | Passed |

**Wrong guess.** [L381's fix](L381-an-unseen-snapshot-suspends-nothing.md) can withhold commits, but these runs had too many and not too few.

**Fix.** The last write is an append, whose parent needs no pin. It is there only to let pins go on REST, and the writers' overwrites come before it as they did. No limit has changed.
The product is right: the flag is hidden, and the real hold leaves 65 s for those steps.

**That eased the test,** since no pin was released after an overwrite any more. [B661](B661-eased-fault-tests.md) has put the overwrite back.

**Twins.** About thirty other tests have a hold of 1 to 3 s, and were left as they are. Each that overwrites with commits on needs one try that fits in half of it.
