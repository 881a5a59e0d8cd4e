# S610: restore accepts a folder again

**Found by** a model tester, in release 0.6.0.

**How it showed.** A restore undoes `index folders --remove`.

It is open.
