# Checking the upgrade to 0.6

A model that wrote none of the consent or the upgrade followed the changelog's steps on a running cluster of bb048b95, once with each choice on PostgreSQL and on REST. It found no wrong answer, no loss and no commit that the changelog does not announce.

## The runs

Each took nine minutes, with two nodes and two indexers of each release. Two runs shared four cores, mostly with a build, and bb048b95 was a debug build. So they say nothing of speed.

- **The table** began with 20,000 rows. It got an append every 1.5 s, position deletes with new labels every 7 s, a full compaction every 25 s and an expiry every 10 s. That took every snapshot without a tag, but after `off` it spared five minutes.
- **The load** came from bb048b95's Python client, at 12 requests a second: filters, text, vectors, pages, batches and groups, on the head, with `at_least` and on five names. One name was kept by the old program, two were tags that it served, and two were kept after the upgrade.
- **The steps** were the choice, new nodes, new indexers and the end of the old ones. Then came `keep`, an alter that changes the words, repeats of the old client's exports, and a kill of both indexers.
- **The checker** has its own filters, BM25 and distances, over PyIceberg's scan of each snapshot. It caught five kinds of planted error in every record.

| Choice, catalog | New release at | Requests | Wrong | Failed | Lowest recall of a kind | Oldest answer |
|---|---|---|---|---|---|---|
| `on`, PostgreSQL | 0924171f | 5,977 | 0 | 23 | 0.998 | 11 s |
| `off`, REST | 0924171f | 5,955 | 0 | 39 | 0.998 | 10 s |
| `on`, REST | 4657fe70 | 6,022 | 0 | 0 | 0.998 | 13 s |
| `off`, PostgreSQL | 4657fe70 | 6,000 | 0 | 0 | 0.998 | 8 s |
| `on`, PostgreSQL | 0fcc1c88, whose roots have slots | 5,996 | 0 | 0 | 0.998 | 7 s |
| `off`, REST | 0fcc1c88 | 6,086 | 0 | 0 | 0.998 | 13 s |

The first two runs' failures were the tester's doing, and came under both releases. To rule out retries, it had set the client's `timeout_s` to 1 ms, which also bounds the client's own checks of the snapshots that it remembers.
The later runs have the default, and count the nodes' refusals instead. There were five, all in the third run: such checks, which had waited for their whole second.

## Commits

A trigger in the catalog's database logged every commit, and the writers noted their own.

| Table | Commits by the new release |
|---|---|
| The busy one, with `off` | One at the command, and one 7 to 9 s after the old indexers had stopped. None in the remaining seven minutes, through `keep`, `alter`, `doctor`, `verify` and the kill |
| One without a choice | None. After an append, its queries were refused within 70 s, with the remedy. It was served again within 20 s of the choice |
| One that the new release indexed, without consent | None, through `create`, `keep`, `search --keep`, `alter`, `bind`, `doctor`, `verify`, `commits off`, `drop` and its undoing. Nothing was written to its folder |

The old indexers go on committing after `off`, until they stop. On idle tables, both choices also held with a second catalog address, and with an index in another location whose flag no process was given. Old nodes could be restarted after either choice.

## Findings

- [B520](bugs/B520-a-waiting-choice-is-denied.md): the changelog's second command advised to run its first one again.
- [B440](bugs/B440-a-released-name-blocks-the-drop.md) showed in the first four runs, and was gone in the last two.
- A new planner counts the pins' ages from zero. Two changes of planner within three minutes so held expiry back for over seven minutes. That is the safe side, and was left.

The scripts that had shown W226 to W230 on bb048b95 pass on 0924171f. That of the mined sets needs `index commits on` for its `keep`.

## Installing

`cargo install --locked --debug --git` built 65edae10. The Python client was installed in two new environments, from a wheel and from a git URL.
With those, the README's commands for your own table gave a scan's ten hits on 100,000 rows, as did both clients, and the demo ran. `cargo package` refuses the crate, whose workspace is not meant for a registry.

## What was not checked

The writers were PyIceberg and the tests' own code, so no Java engine met these commits. No node was killed, and the store had no faults. Of the changelog's steps, only the first two applied to this set-up. Releases before bb048b95 were not run.
