# L8: a failed export through a link destroyed the earlier file

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** With `--output` naming a symbolic link, any failure left the linked file empty, or short and seemingly whole.

**Cause.** The shell wrote straight into anything that was not itself a plain file, and so treated a link like a pipe.

**Fix.** It follows the links, also to a file that does not exist yet, and writes a draft beside the last. Only pipes, devices and open descriptors such as `/dev/stdout` are written directly, and a descriptor's file is no longer truncated.

**Twins.** Python's `export` replaced the link itself, and now follows it. Neither client flushed the draft to disk before renaming it, so a crash could leave a short file under the final name. The shell's draft also made a private file readable to others.

**Cost.** One flush to disk for each export.

**Tests.** `test_an_export_through_a_link_appears_only_when_whole` and `test_an_export_reaches_a_file_that_the_caller_holds_open` in `tests/client/test_exports.py`.
