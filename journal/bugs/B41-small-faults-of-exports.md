# B41: small faults of exports

**Found by** a model tester of the clients, before release 0.4.0.

**How it showed.** An export from a cursor could not be repeated. Python replaced a named pipe with a file, and wrote an empty export for `page_rows=0`. Ctrl-C left the command's draft behind.

**Cause.** The record named a snapshot beside the cursor, which takes only its first request's spelling. Python renamed its draft over whatever was there. A signal runs no destructor.

**Fix.** A record with a cursor names no snapshot. Python copies its whole draft into a pipe, a device or an open file, and refuses empty pages. Either client's draft has no name until it is whole (`O_TMPFILE`).
On a file system without that, such as NFS, the draft has a name, and a `/bin/sh` in a process group of its own waits on a pipe and removes the draft when the client ends.
A signal handler would have missed SIGKILL, and would have ended background runs that ignore SIGINT.

**Cost.** Python's export to a pipe needs room in the temporary folder. Without `O_TMPFILE` an export starts one more process. A named draft still stays if that process dies too, as with the whole machine or container, or if there is no shell.

**Tests.** `test_an_export_from_a_cursor_is_repeated` and the tests of pipes, empty pages and interruptions in `tests/client/test_exports.py`. A seccomp filter refuses `O_TMPFILE` there, as NFS does.
