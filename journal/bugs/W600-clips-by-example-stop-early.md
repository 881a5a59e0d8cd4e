# W600: clips by example stop early

**Found by** a model tester, in release 0.6.0.

**How it showed.** Clips by example miss brief events, and motions beside still episodes. Ask for `exact`.

It is open.
