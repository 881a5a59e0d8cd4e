# B102: a stopping node can log a panic (open)

**Found by** [the independent check](../checking-0.5.0.md), once in all its runs. The long history met it once too, on a thread `heavy`.

**How it shows.** As a node exits after SIGTERM, its thread `chores` panics with "A Tokio 1.x context was found, but it is being shutdown". No answer was affected.

**Likely cause,** by reading. The threads of `crates/query/src/admission/threads.rs` last as long as the process, but their tasks use the timers of the node's runtime. A task that is polled after that runtime has shut down panics.

**Test.** No test brings it about. The short run in `tests/promises` counts as an expected failure if it meets this panic and nothing else, and the long run fails on it.

**Since then.** A node no longer shuts its runtime down before it exits, and `tests/promises` no longer excuses the panic. The bug stays listed until a test brings it about without that change.
