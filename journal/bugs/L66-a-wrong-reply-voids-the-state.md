# L66: one wrong reply of the store voided the state file

**Found by** the protocol simulation, whose seed 27 took another course once commands made more requests.

**How it showed.** A retained snapshot lost its version, although no file was lost.

**Cause.** A takeover was announced, and the store told a planner wrongly that the state file was missing. A lost state may have served that takeover, so the planner confirmed it in the registry, with a generation above the real file's. Every process then took that file for an older one that had been put back.

**Fix.** The planner first stores the state that stands in for the lost one. That conditional write fails if the file is there, and only after it is the takeover confirmed.
A process that then reads the file takes it in place of the stand-in, as a new process would.

**Cost.** None, since that write was due anyway.

**Test.** Seed 27 of `a_replica_that_goes_back_for_minutes_costs_no_needed_file`.
