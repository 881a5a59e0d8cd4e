# B213: after a deep rollback, a Python call outlasts its timeout (open)

**Found by** a model tester of the fix of W215, which caused it.

**How it shows.** With 16 undone snapshots and a catalog that takes 0.4 s, one search took 13.6 s under `timeout_s=3`.

**Cause.** `Prober._advance` asks about each snapshot that the client has seen, and prolongs its time at each refusal.

**Next step.** No fix was tried. It could bisect them.

**Test.** There is none yet.
