# H133: A large `mine` starves

**Found by** a model tester, at 163d7f14. H131's fix caused it.

**How it shows.** Beside 16 steady requests of another client, a `mine` that takes 1 s got nothing in 75 s.

**Cause.** `Peaks::await_turn` keeps no order, so smaller waiters take each piece that is freed.

**Fix.** The peaks have a line of their own, in `admission/peaks.rs`. Work may overtake only if all that it overtakes could start beside it, so each request waits only for those that came before it.
Whether some peaks fit together no longer depends on the order in which they came. So a small request still starts at once beside large ones, as H131 demands.
A rule for clients that hold a turn would not have been enough, since three clients with one request each, or the same client, starve it too.

**Cost.** A request that fits now waits if it would take the room of an earlier one.

**Test.** `large_work_waits_only_for_what_came_before_it`, which was not run on the old code, and `test_a_large_mine_starts_beside_a_stream_of_smaller_ones`, which fails on the earlier build. The tester's script got its answer in 3 s, and H131's passes.
