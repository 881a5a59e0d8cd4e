# Fixes that are begun or proposed

The patches in `unfinished/` apply to 188989c8. None has been reviewed or has passed the full tests. Delete each once it is used.

| File | Holds |
|---|---|
| `identity.patch` | Work on S30 and the losses of an index |
| `guards.patch` | Work on the commits that can harm a table |
| `recall.patch` | New tables for the corpus, and work on W142 to W144 |
| `serving.patch` | Other bounds for the two placement tests (B103). They would compare with the bytes that nodes read, since only indexers read some of the index. That lowers two bounds, so it needs an independent check |
| `reproductions.txt` | Model testers' scripts for L60, L61 and W155. `PATH` stands for a local path |

These proposals come from reading, and nothing was run.

- **W140, W141:** `Task::name` hashes only the format, shape and job, so a file that returns gets its old outcome. Add the target snapshot, except in a first indexing, which must resume. `Lender::lend` may be a twin. Refuse repeated segments in `Root::open`, `Contents::check_coverage` and `VersionLoader::load`. Old versions need one check of their keys, since a merge hides a repeated run.
- **L53, L54:** `search::run` tags side snapshots only after it has published. Resolve and tag all of them first.
- **W146 to W149:** `JustKept::apply_to` must pass on the sides and the reading, and `repeat::repeated` must keep `--as-of`. A blank filter must count as absent. `pin_all` shares one query's choices with a whole batch. Python sends no bounds for side tables, and `near_duplicates` does not pass on `side_snapshots`.
- **H85:** `Way::between` chooses a leap by the number of files alone, and only leaps cut equality deletes by bytes.
- **H86:** `burial::bury` checks coverage before distrusted files have their weight back.
- **A lead:** `exchange.rs` never resets `scratch_failures`.

`identity.patch` fails 13 tests and `guards.patch` at least three. `recall.patch` holds an experiment that must not be merged.
On the corpus at 3M rows, the closer look raised W142's recall from 0.737 to 0.999. A tail of 1.8 in `Gaps::fit` raised W143's from 0.916 to 0.982, and doubled the mix's cells.
