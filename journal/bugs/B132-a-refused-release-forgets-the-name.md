# B132: a refused release forgot the name

**Found by** a model tester, at 188989c8.

**How it showed.** After a refused `keep --release`, a later loss of that name was not reported.

**Cause.** `release` wrote the registry before its commit.

**Fix.** It removes the tag first. If another command has kept the name again by the time that it has written the registry, it notes that again.

**Cost.** A release that is interrupted shows the name as lost until it is repeated.

**Test.** `test_it_is_reported_after_a_release_that_was_refused`.
