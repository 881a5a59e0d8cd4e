# H621: bursts on a billion rows

**Found by** a model tester, in release 0.6.0.

**How it showed.** On a billion rows with no fault, 1.7% of the queries fail, in bursts.

It is open.
