# H628: cold queries miss the target

**Found by** a model tester, in release 0.6.0.

**How it showed.** With nothing cached, the p99 on 2,000 segments is 360 to 440 ms, where the target is 400.

It is open.
