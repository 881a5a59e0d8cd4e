# B157: `as_of` is refused after an upgrade (open)

**Found by** a model tester, in upgrades from 0.4.0 and from bfd5146d.

**How it shows.** `as_of` the time of a kept snapshot goes from an answer to 410, if an expiry and the removal of old metadata files came before the upgrade.

**Cause.** Since W128, a recorded time counts only for a table that has seen its end. Earlier records name no sequel to check that by. Trusting them would bring W128's wrong answer back, unless the index can show that it has only ever followed one history.

**Test.** None yet. It needs an archive that an earlier release wrote after such an expiry.
