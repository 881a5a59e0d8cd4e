# H370: an overload's refusals came late, and some answers too

**Found by** [the benchmark of events](../events-at-the-peak.md#events). At twice the peak, the p99 of the time to a refusal was about 1 s, and in other overloads up to 3.5 s.
Of the answers, 13 to 16% took over 400 ms, so 74 to 87% of the peak's rate was answered in time, where the target is 90%.

**Cause.** A line that had stood served its newest query and refused its oldest, which had by then waited. Those that it served once it had drained had waited too.

**Fix.** [Short lines](../steering-by-work.md#short-lines). On real nodes at twice the peak, 95 to 117% of the peak's rate is answered in time, and the median refusal takes 33 ms in place of 241.

**Cost.** An overload refuses sooner, so one that only just exceeds the cores refuses more queries, where it used to delay them.
The p99 of a refusal is still 0.3 to 0.5 s in an overload of 18 s. In the simulation those are from its first seconds, while the line must stand before it refuses anything.

**Tests.** `in_a_lasting_overload_no_query_waits_long_for_its_refusal` in `crates/serving/src/admission/tests.rs`, and `bench/events.py --event overloaded`.
