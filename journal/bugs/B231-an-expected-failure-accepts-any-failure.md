# B231: an expected failure accepts nearly any failure

**Found by** a model, in a review of the design.

**How it showed.** With `TEST_BINARY=/bin/false`, the tests of B183 and H145 gave their expected result, and pytest exited with 0. So a new bug in the set-up of such a test went unnoticed.

**Cause.** `known_bug` was a mark on the whole test and its fixtures, and accepted any assertion, timeout or refusal.

**Fix.** It is now a block around the one statement that fails, with a pattern for its error. Any other error fails the test, and so does a block that passes.
The block of W219 held a loop of three rounds, of which any may show the bug, so its pattern named the assertion.

**Twins.** Eight Rust tests show an open bug or a limit through `should_panic`. Each already names the message of its own assertion, and none starts the binary.

**Test.** `tests/test_known_bugs.py`. With `TEST_BINARY=/bin/false`, all 39 cases of the tests that have such a block now fail. That run waited 2 s for the store in place of 120.
