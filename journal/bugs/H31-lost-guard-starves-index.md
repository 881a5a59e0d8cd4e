# H31: a lost guard starved the index

**Found by** the test of H12, which failed once on a busy machine.

**How it showed.** Beside a writer that expires all but the head, no version was published for 48 s.

**Cause.** An expiry that was planned just before the guard moved removed the guard's new snapshot, and the guard with it. Setting it again counted as upkeep, which waits for up to 130 s beside busy writers. Meanwhile every head expired before its version was built.

**Fix.** A missing guard is as urgent as a missing pin.

**Twins.** An engine that removes our tags by name had the same effect.

**Cost.** One earlier commit.

**Test.** The case `takes_guard` in `tests/changes/test_heads.py`.
