# S12: an export opened a private file, and Python's errors showed a password

**Found by** a model, by reading the fixes of L8 and S7.

**How it showed.** A Python export over a file of mode 0600 left one of 0644, and the shell's narrowed 0664 to 0644. `Unreachable` printed the password in a node's URL.

**Cause.** The new file had the umask's permissions, and errors quoted the URL as it was given.

**Fix.** Both give the new file the permissions of the old. Python drops the user and the password from the URL, since it never sent them.

**Cost.** None.

**Tests.** `test_an_export_keeps_the_permissions_of_the_file_that_it_replaces` in `tests/client/test_exports.py`, and `test_an_error_shows_no_password` in `tests/client/test_retries.py`.
