# B97: `verify --part` calls a sound index damaged

**Found by** a model tester's random histories on real processes.

**How it shows.** An alter replaces a snapshot's version while `verify --part` reads it, and clean-up removes the old files. The command lists them as lost and exits with 7, and the indexers log that an index file is lost.

**Cause.** The fix of [B20](B20-verify-outlives-its-version.md) covers only a whole check. A part never asks whether the index still has its version.

**Fix.** A part that misses a file now asks that too. If the version is gone, it fails and asks for all parts to be run again, since the others may have checked the old one.

**Test.** `test_verify_takes_no_cleaned_up_version_for_a_damaged_one`.
