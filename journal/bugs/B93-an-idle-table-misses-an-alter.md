# B93: the first query on an idle table misses an alter or a drop

**Found by** a model tester. No release has it, since no table rests in 0.4.0.

**How it shows.** lakepin makes no commits to a table, and nobody has searched it for a minute. `index alter --add-filter site --wait` returns, and the docs promise the column within about 5 s.
But 15 s later, the first query on each node gets `bad_request`, which tells the user to add that column. Three seconds after that query, it works. A dropped index is served in the same way.

**Cause.** Watchers read the state and the registry of an idle index only every 50 s, and count on a commit to wake them. Without commits, nothing does.
A query ends the rest, but is answered before the state has been read (`Reader::waive_state_read`).

**Fix.** The state and the registry of an idle table without commits are read every 3 s, which costs its three watchers two requests a second. Having the query that ends a rest wait for a read would have slowed the first query on every idle table.

**Test.** `tests/test_idle_commands.py`.
