# B20: a long `verify` called a sound index damaged

**Found by** a model tester, on release 0.3.0.

**How it showed.** A `verify` that ran for over 260 s, while an alter replaced its version, listed lost files and exited with 7.

**Cause.** Nothing keeps a version while `verify` reads it, and every missing object was taken for damage.

**Fix.** After a pass with missing objects, the command loads the index again. They count as lost if it still has that version, or if the next pass misses them too. Otherwise it checks the new version, and after three passes it fails with that reason and exit code 1.

**Twins.** The measurement of recall used the version from the start of the command, and now loads the index again.

**Cost.** A `verify` may read the index up to three times. It can fail to finish on a very large table that merges all the time.

**Test.** `test_verify_takes_no_cleaned_up_version_for_a_damaged_one` in `tests/test_untrue_health.py`.
