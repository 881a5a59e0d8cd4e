# L612: restore brings a consent back

**Found by** a model tester, in release 0.6.0.

**How it showed.** A restore can bring back a consent to commits that was withdrawn. Run `index commits off` again.

It is open.
