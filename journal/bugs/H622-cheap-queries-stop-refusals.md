# H622: cheap queries stop refusals

**Found by** a model tester, in release 0.6.0.

**How it showed.** In an overload, cheap look-ups switch off the refusals, so that far fewer other queries are answered.

It is open.
