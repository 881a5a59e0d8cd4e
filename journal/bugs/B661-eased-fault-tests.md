# B661: eased fault tests

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some fault tests are less strict than in 0.5.0, and most run with the consent to commits.

It is open.
