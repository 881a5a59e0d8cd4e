# Finding indexed tables without flooding the catalog

## The problem

Three idle nodes and an indexer sent a REST catalog with 100 namespaces 455 requests a second (`bench/publishing.py idle`). A listing takes two requests
for each namespace, and each process made one every second or two. The table itself was loaded over 20 times a second. `Retry-After` was ignored.
The target was 3 a second.

## Options

| Option | Outcome |
|---|---|
| A longer pause between whole listings | At one request a second, a new index waits over three minutes, also on a table that is known |
| A list of indexed tables in the catalog, such as a namespace's properties | Not built. It needs rights that a reader lacks, and leaves our things in a shared catalog |
| One request at a time, with the likely namespaces more often | Chosen, for new tables |
| A marker file beside the index, which processes probe in the store | Chosen, for new indexes on known tables. The index of a read-only catalog needs it anyway |
| Nodes read the state file, and an idle table only every 10 s | Chosen. A freshness proof needs a read only once in 55 s |

The idle cluster now makes 2.0 requests a second, or 2.7 with two indexers. The first commit after a rest was searchable in 1.2 to 1.8 s, against 1.1 s.
During 15 s of `Retry-After: 20` it made 4 requests, one for each process, against 135.

## What is worse

A table that was itself just created, in a namespace without an indexed table, is found only when that namespace's turn comes. Among 100 namespaces
that is up to about six minutes, by the weights. The count also grows with the indexed tables, by 1.3 requests a second for each.

Slow reads also let a node miss a head that lasted only a moment, such as a new schema just before an append. Such a version has no proof of
freshness, so it no longer replaces one that has.
