# H372: an overload is borne worse while nodes leave (open)

**Found by** a mistake in [the benchmark of events](../events-at-the-peak.md#events). Six of twelve nodes were stopped, and the others shared three cores, at about 120% of their peak.
Then 26 to 39% of the queries failed, and 86 to 109 a second were answered in time. At bb048b95, 4 to 9% failed, and 154 to 199 were in time.

**How it shows now.** A model stopped six of twelve nodes at 300 queries a second, which was about the peak of the rest. These are single runs.

| | Failed | In time, a second | Declined calls a second |
|---|---|---|---|
| The first 10 s | 15% | 92 | 130 |
| The next 10 s | 0.5% | 237 | 2 |
| A control that never had the other six | 3 to 5% | 185 to 234 | None |

**Cause, by inference.** It ends with the handover. The rest take in their new parts while their cores are full, and the leaving nodes stop sharing the work as soon as they have. No fix was tried.

**Test.** `while_half_of_the_nodes_leave_the_overloaded_rest_answer_as_much_in_time_as_afterwards` in the simulation is expected to fail.
