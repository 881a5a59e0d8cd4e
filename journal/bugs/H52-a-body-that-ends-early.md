# H52: Python raised `ValueError` if a proxy ended a batch's body early

**Found by** a model tester of the clients.

**How it showed.** A proxy ended the body cleanly before `done`. The batch lost its answers, and tried no other node.

**Cause.** Arrow read from a reply that urllib3 had closed. Arrow also takes the end of its input for the end of a stream, so catching the error would have kept a cut answer as one without hits. A single search had that twin.

**Fix.** A batch reads through a file that fails on a short read, and a search's answer must end with Arrow's end mark. Either failure is `Unreachable`, so another node is tried.
Another model tester showed that a search which was cut inside a message still tried no other, and now it does. The shell's single search fails there with an error.

**Cost.** None.

**Test.** `test_a_body_that_a_proxy_ends_early_is_no_answer` in `tests/client/test_retries.py`.
