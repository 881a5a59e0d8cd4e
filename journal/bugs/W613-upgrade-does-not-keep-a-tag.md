# W613: upgrade does not keep a tag

**Found by** a model tester, in release 0.6.0.

**How it showed.** Release 0.5.0 served an engine's tag. After the upgrade its loss went unreported, and with commits `keep` then gave its name to the head.

**Cause.** The upgrade let the tag's note hold by name, but did not mark it as kept.

**Fix.** The step to format 8 marks one such note of each name that has no kept one. Only the upgrade has ever left a name so, and the step also runs on indexes that 0.6.0 has upgraded.

**Cost.** Such a tag is reported as lost once an engine or an expiry has removed it, until it is released.

**Tests.** The first in `tests/formats/test_upgrade_to_format_8.py`, on an archive that 0.6.0 has upgraded, and the first in `test_format_6.py`.
