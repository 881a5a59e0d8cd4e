# L20: a replica that goes back for minutes can cost a version

**Found by** the protocol's simulation, once its replica could go back to an earlier table and not only stop. **It is open,** and has not been tried on real processes.

**How it showed.** In seeds 99, 177 and 830 of 1,000, clean-up deleted an object of a version that the true table retains, 137 to 351 s into the lag.

**Cause.** Not established. By then the index had taken the lag for a restore, and set its versions aside. In seed 830 the deleted root had been published after that.
So what is set aside once probably does not cover the versions that are built while the lag lasts.

**Test.** `a_replica_that_goes_back_for_minutes_costs_no_needed_file` in `crates/version/tests/protocol/simulation/misleading.rs`. It runs those three seeds and must fail. Any change of the protocol may move them, so look for others before you take its passing for a fix.
