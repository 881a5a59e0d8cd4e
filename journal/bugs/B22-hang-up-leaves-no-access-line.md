# B22: a request whose client hung up left no access line

**Found by** a model tester, by reading.

**How it showed.** A subject's request was not logged if its client left before the answer.

**Cause.** The line was written after the answer, by a future that is dropped with the connection.

**Fix.** It is written when that future ends in any way, with the status 499 if there was no answer.

**Twins.** None was found.

**Cost.** None.

**Tests.** `test_a_request_is_logged_although_its_client_hangs_up` in `tests/test_access.py`.
