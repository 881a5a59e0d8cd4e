# B662: untrue documents

**Found by** a model tester, in release 0.6.0.

**How it showed.** The manual overstates what the sizing rules, an overload and tags give.

It is open.
