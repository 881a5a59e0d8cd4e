# A tag is searched only once it is kept

## The problem

A tag must answer with the same words and metric for as long as it lasts. A table does not show when a tag was set, nor which indexes have served it, so 0.5.0 inferred an engine's tag's definition from takeovers, a planner's notes and the metadata log.
[W176](bugs/W176-an-engines-tag-changes-its-words.md) and [W201](bugs/W201-a-lost-name-changes-its-words.md) stayed open after several fixes. A study reproduced two more cases for tables without commits, which are now the default:

- A copy with its own index is renamed into the original's place, and its tag gets the original's words.
- `_lakepin` is restored to before an alter, and a later tag gets the earlier words.

In each, the table and the index look just as they would if nothing had happened, so no further trace can help.

## The options

| Option | Why it lost |
|---|---|
| More traces | The cases above leave none |
| Refuse only the tags that are older than the index | It closes W176, but not the two cases above |
| A planner notes each tag when it first sees it | It notes the wrong definition in all of them |
| A mark on every tag, as `keep` has set since 0.5.0 | It takes a commit |
| **A note that only `keep` writes** | It won. Each engine's tag costs one command, which the study counted in 28 test files |

## The rule

A tag whose mark names one of the index's definitions has that one. Any other has the definition that `keep` has noted for its name and snapshot, and is refused without such a note. Only `--release` ends a note, or else the expiry of a snapshot that the name has left.

- A release clears a flag and leaves the note, because copies of the registry are merged, and would bring back one that was deleted.
- A note changes without a commit, so a node reads the registry for each query on a tag without a mark. That costs one more wave.
- A note holds at every address, so only a bound one may write it. That replaced the lists of names that were kept or released elsewhere, and the rules for which catalogs they held.
- A clone at the same address could release a name and keep it with other words, so `keep` and its release ask for the same catalog, as an alter does. At first only the release of a tag without a mark did, which was [W237](bugs/W237-a-clone-keeps-the-originals-name.md).
- Where lakepin may commit, `keep` still marks an engine's tag. Otherwise a kept name could age out, which 0.5.0 had ruled out.

Nodes serve an index that has not been upgraded by 0.5.0's inference, and the upgrade writes down what that serves. So its core could not be deleted. It lies in `index/upgrading/tags.rs`, and nothing else infers.
The upgrade leaves out a tag that is neither noted nor indexed, since that may be from after a backup that was put back.

## What is left

A tag that moves is refused between its move and the next `keep`. The histories under faults and the audit move their names with every few commits, so those are branches now.

Without commits, the index's folder is the only record of a definition. Suppose that a name is released and kept anew on the same snapshot, and the folder is then restored to before the release.
The table had no commit in between, so every file is as it was at the backup, and any reader gives the name its earlier definition. That is the same limit as for the head.

## How it was checked

`scenarios/tag_histories.rs` runs random histories of tags, removals, `keep`, releases, alters, backups, restores and planners at three addresses, with commits, without consent and on a catalog that denies them.
Its model knows the one right answer or refusal for each of four readers after each event, and whether each command succeeds. The earlier model allowed any refusal of an engine's tag after an alter.
`tests/changes/test_engine_tags.py` has the cases above on real processes, and `tests/formats/test_format_6.py` the upgrade.

Schedule 228 of the simulation failed once the rule had shifted its steps: `keep` noted a version's later schema just as a planner replaced that version.
The index then asks for a version with the noted schema. Indexers build that, but the simulated planner ignored the schema, and now does as they do.
