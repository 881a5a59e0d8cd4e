# H633: a backup in another folder

**Found by** a model tester, in release 0.6.0.

**How it showed.** A backup was restored under another `--index-location`. `create` said to bind or drop, and both of those said to create.

**Cause.** The look-up ignored an entry that names another folder, but every change of the registry counted it.

**Fix.** Such entries are set aside as the file is read, and written back as they are, since the folder may only have two names. `create` then builds a new index.

**Tests.** The last in `tests/changes/test_restored_indexes.py` and in `restores.rs`.
