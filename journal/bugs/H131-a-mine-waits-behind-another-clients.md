# H131: A small `mine` waits behind another client's large ones

**Found by** a model tester, at 4bd9173f. B124's fix had caused it.

**How it showed.** A `mine` of one episode with a limit of 200,000 waited for a minute and failed, with a third of the memory in use.

**Cause.** All clients' large requests waited in one line, in order, for one client's share of the memory.

**Fix.** The estimated peaks are shared by the rule of the memory itself, so no client can take the last of the room, and a request that fits never waits.

**Cost.** Smaller requests could overtake a large one without end, which was H133. A request whose `limit` alone is too large for what is left still waits, however few rows match.

**Test.** `large_work_waits_until_its_peak_fits_and_small_work_never` in `admission/peaks.rs`.
