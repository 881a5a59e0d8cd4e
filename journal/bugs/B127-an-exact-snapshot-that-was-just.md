# B127: an `exact` snapshot that was just served was refused in an outage of the catalog

**Found by** a model tester, at bfd5146d, after another client had read 34 other snapshots.

**Cause.** A node knew which version answers for a snapshot only while that was among its 32 mounted ones.

**Fix.** It remembers each choice for the promised 20 s, and mounts the version again from the store.

**Cost.** A few bytes for each snapshot that was read in that time. When a new definition takes over, the choices from the last served snapshot on are forgotten (W119).

**Test.** `tests/changes/test_exact_in_an_outage.py`.
