# H370: an overload's refusals come late, and some answers too (open)

**Found by** [the benchmark of events](../events-at-the-peak.md#events). At twice the peak, the p99 of the time to a refusal is about 1 s, and in other overloads up to 3.5 s. In the same events at bb048b95, it was at most 0.13 s.
Of the answers, 13 to 16% take over 400 ms, so 74 to 87% of the peak's rate is answered in time, where the target is 90%.

**Cause, by reasoning.** A line that has stood serves its newest query and refuses its oldest, which has by then waited. Those that it serves once it has drained have waited too.

**A cure that is not in.** [Short lines](../steering-by-work.md#short-lines) took the median refusal from about 250 ms to 30 in the simulation. Two of its fault tests then failed, which pass only by chance today, and those have to be cured first.

**Tests.** `in_a_lasting_overload_no_query_waits_long_for_its_refusal` in `crates/serving/src/admission/tests.rs` is expected to fail. `bench/events.py --event overloaded` shows it.
