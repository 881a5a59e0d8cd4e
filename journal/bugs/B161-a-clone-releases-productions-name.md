# B161: a release on a clone forgets production's name

**Found by** a model tester, at 3157ef9e.

**How it showed.** A clone at another address listed a name that production had kept later as lost. After `keep --release` there, which `doctor` advises, production's tag was removed, and nothing reported that.

**Cause.** `release` calls `owe(None)` even at an address that is not bound.

**Fix.** At such an address a release is noted as a `keep` is. It holds there, and for every table that has had its commit. A planner at a bound address that sees the commit makes it final.
The clone also made production forget a name that a second login had kept. It now removes only a note that is owed to no other address.

**Cost.** A lost name that is released under a second login is still reported at the bound address, since no commit ties the two together.

**Tests.** The two of releases in `tests/changes/test_other_logins.py`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
