# B65: Python's export failed for a long file name

**Found by** a model tester.

**How it showed.** An export to a name of over 218 bytes fetched all its rows and then failed with "File name too long".

**Cause.** The draft's name was the file's own with 37 bytes more, and a name has at most 255.

**Fix.** The draft's name has a fixed length, and starts with `.lakepin-` as the shell's does. The shell did not have the fault. It costs nothing.

**Test.** `test_an_export_takes_the_longest_name_of_a_file` in `tests/client/test_exports.py` runs both clients.
