# W611: restore changes a kept name

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a restore, a kept name can get another definition.

It is open.
