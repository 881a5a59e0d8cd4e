# W237: a clone's `keep` chose the words of the original's name

**Found by** a model, by reading ea7cf4a9.

**How it showed.** An engine tagged the head as `paper`, and a clone of the catalog at the same address kept it. The original then served a tag that nobody had kept there.
After `alter --stem` and its own `keep paper`, the name still had the unstemmed words. With commits, the clone could also keep and release a name whose tag is plain in the original, which ended the original's note.

**Cause.** Each command put its own check together, and `keep` asked only for a bound address. A release skipped the comparison for a marked tag, although the clone's own `keep` may have set that mark.

**Fix.** One function, `require_no_clone` in `crates/version/src/witness.rs`, now holds the comparison, and its parts are private. `alter`, `drop`, `folders`, `commits`, `keep` and its release pass it. They differ only in whether they may commit a proof.

- `keep` commits one only where the catalog shows no server to compare, as on REST and Hive. Each commit can make a writer retry, so it makes none that it can do without.
- `keep` reads the table anew after the check, so an expiry meanwhile does not take the snapshot that it chooses.
- A command reads the table before the state, so a planner's last write can be newer than that table. The comparison therefore reads the table again before it refuses.

**Twins.**

- The upgrade notes the tags of the table that it is given, and `alter`, `drop`, `folders` and `keep` made it before any comparison. They now first compare with what the index last saw.
- A repeated `index create` writes the registry when it puts lost properties back, and now passes the check.

`bind` compares nothing, because it is the operator's word on which catalog is the index's own, and the remedy after a restore.

**What is left** is [L92's limit](L92-a-clone-decides-while-no-indexer-runs.md), a clone that shows no difference.

**Cost.** `keep` waits for the planner's answer, or up to 45 s for the lease of one that was killed. After a restore, with no indexer running since, it needs `bind` or `--unwitnessed`.

**Tests.** `tests/changes/test_names_in_clones.py`.
