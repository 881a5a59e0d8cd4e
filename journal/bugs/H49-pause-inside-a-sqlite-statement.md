# H49: a paused node or indexer locked SQLite's writers out

**What users can still meet.** On SQLite, a process that is paused together with its children while one runs a statement, as in a frozen container, fails every writer until it goes on or ends.

**Found by** a model tester of the operator's tools, after [H7](H7-lakepin-stops-the-writers.md).

**How it showed.** Of random pauses, 7 in 629 of a query node and 7 in 75 of an indexer held SQLite's lock for their whole length. PyIceberg's appends failed with "database is locked".

**Cause.** Only a commit's locked retry ran in a child process. Reads and first tries ran in the process itself, and SQLite has no server that could end their locks.

**Fix.** A node, an indexer or a command sends every statement to a child, which ends it whatever becomes of the parent. A child that has died or has not answered is replaced.
A change that gets no answer has an unknown outcome, as on PostgreSQL. If no child can be started, as when an upgrade has removed the program, the statement runs in the process as before.

Reading without a lock would need no child, but could show a commit that is half written or later rolled back.

**What stays a limit.** A pause of the whole container or machine stops the children too, and nothing on that machine can help it.

**Cost.** On SQLite, a node has one more process and an indexer or a command two. A command waits for its children at its end, so that it leaves no zombie. Each statement passes through a pipe.

**Tests.** `tests/catalogs/test_pauses.py`. One case shows that writers wait while the children are paused too, and go on after.

**A model that did not write the proof checked it,** and it stands. Commands have their children too. A tag needs a commit, a commit needs SQLite's write lock, and only its holder or that one's death ends the lock.
A freeze can come at any instruction, and stops every watchdog in the container. WAL mode frees writers from a frozen reader but not from a frozen commit, and it is the user's setting.
The only refusal would be to use no SQLite catalog. Any other client that is frozen there does the same.
