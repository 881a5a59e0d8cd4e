# B655: a woken planner puts a copy back

**Found by** a model tester, in release 0.6.0.

**How it showed.** A planner that wakes from a pause can put an old `state-copy.json` back.

It is open.
