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

## In detail, as of commit 6fa6e016

### Listings and rests

A process lists the whole catalog when it starts, and a query always finds its own table. After that, a SQL catalog is listed every second or two. A REST catalog gets one such request every 2 s from each indexer,
and every 15 s from three of the nodes. So a new table takes up to six minutes among 100 namespaces, while a new index on a known table shows within seconds, through its registry.

A process reads all its tables from a SQL catalog with one statement. An index rests once it has had nothing to do for 10 s: its state and registry are then read every 30 s by indexers, and every 50 s by watchers
if no node has had a query for a minute. A commit ends the rest at once, an alter or a drop within 2 s for the planner, and a query within 2 s for the nodes.

An idle table on a REST catalog is loaded once a second by its planner, every 5 s by other indexers and every 10 s by three nodes. A process honours `Retry-After` for up to ten minutes.
