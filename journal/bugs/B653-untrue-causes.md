# B653: untrue causes

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some errors give untrue causes or useless remedies, as after a swap, a rename or a replace.

It is open.
