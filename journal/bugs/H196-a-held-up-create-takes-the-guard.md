# H196: a command that was held up took the guard from a later index

**Found by** the protocol's simulation, with seed 258, once the fix of W237 had given that seed another course. By reading, bb048b95 has it too.

**How it showed.** An `index create --commits` registered its index and was paused. Meanwhile that index was dropped, and another was created and served. The first command then stamped the table, and replaced the live guard by its own.
For four seconds, until the planner put its guard back, no tag kept the served snapshots. An expiry then would have failed their queries.

**Fix.** Before a command replaces another index's guard, it reads the registry, and makes no commit if its own index has ended. The commit asserts that guard, so no later one can go. `alter`, `bind` and `commits on` stamp by the same function.

**Test.** `every_schedule_keeps_the_invariants` in `crates/version/tests/protocol`, whose seed 258 fails without the fix.
