# H82: queries were refused while the second owner idled

**Found by** a model tester, at bfd5146d.

**How it showed.** Three nodes had a core each, and queries on one segment needed 1.65 cores. Up to 23% were refused, while the first owner was 90% busy and the second 27%.

**Causes.** There were two, and the tester had named only the first.

- A coordinator took the delay of the peers that it called as a floor for all nodes. While it called one busy peer, every other node seemed as busy. The two survivors of three nodes are always in that position.
- When calls did move, all moved at once and made a queue on the second owner. That queue was gone after 50 ms, but was remembered for over a second, since no call came back to say so.

**Fix.** A warm call goes by what a node's own replies have shown. A queue that has had the time to empty keeps no call from leaving an earlier node's queue. Cold calls keep the floor, since a wrong guess costs them too much.

These are runs of the tester's script on real processes, with a switch for each part of the fix. A development build needs a third of the rows for the same CPU time a query.

| Build and rows | Refused before | Without the floor | With the whole fix |
|---|---|---|---|
| Release, 60,000 | 22 and 16% | 24, 19 and 21% | Not run |
| Development, 20,000 | 7% | 7% | 0, 0 and 0.6%, and none with 24,000 rows |
| Development, 12,000 | 4% | 0.5% | 1% |

**Other ways.** In the simulation, counting a second owner's short queue once and not twice also helped. But four overloaded nodes then answered up to a tenth less. Taking a queue's age off its length cost them up to 5%.

**Cost.** A slow second owner is tried again sooner while the first has a queue. Overloaded clusters of three or four simulated nodes answer from 5% less to 10% more than before, over eight seeds each.

**What is left.** The first owner still does most of the work, so bursts can get a few queries refused from about four fifths of what both can do. That is [H150](H150-one-coordinator-swamps-the-owners-in-turn.md).

**Tests.** `an_owner_relieves_a_busy_one_unless_it_has_just_shown_a_queue_of_its_own` in `crates/serving/src/routing/tests.rs`, and the first two in `crates/serving/tests/simulation/busy_segment.rs`. The simulation had missed the bug because each of its queries asked most nodes.
