# H931: on Google's store, a few cursors locked out commands

**Found by** a model tester, in release 0.6.0, behind a gate that allows one write a second to an object.

**How it showed.** Four clients paged through kept snapshots on eight nodes, and `keep`, `alter`, `folders` and `drop` all failed with 429.

**Cause.** Every node wrote its request for a pin and the one bell every 4 s, which used up the bell's writes. A command must ring it to ask the planner.

**Fix.** These files only have to exist. So on Google's store, `Storage::put_shared` does not write one that is there, and gives its own write up once another's has landed. The planner removes the bell before it lists the folder, so a bell that is seen after a request was written is as good as a ring. Reports of damage and requests for versions are written likewise.

A bell for each node would have made an idle planner list the folder, which costs twelve times a read.

**Cost.** One more read for each such write, on Google's store only.

**Test.** `on_google_anothers_write_of_a_shared_file_is_as_good_as_our_own` in `crates/lake/tests/lake/other_clouds.rs`.
