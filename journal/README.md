# Journal

Each entry records one design decision: the problem, the options that were tried, and their numbers. An entry's figures and constants are those of the time
at which it was written, even where its design is current. [The docs](../README.md#docs) describe today's product, and [the journal's glossary](glossary.md) defines the terms that these entries use.

An entry whose code has been deleted says so under its title.

[The index of bugs](bugs/README.md) lists each bug since release 0.3.0 by its subject. [cost-of-0.4.0](cost-of-0.4.0.md) and [cost-of-the-fixes](cost-of-the-fixes.md) have what their fixes cost together.

## Vector search

| Entry | Subject | Status |
|---|---|---|
| [vector-codes](vector-codes.md) | The two layers of a vector's code, and their error bounds | Current |
| [vector-clustering](vector-clustering.md) | How rows are clustered into cells, and how streams are found | Current |
| [searching-by-marks](searching-by-marks.md) | Probes in place of the closer look, and today's stopping rule | Current |
| [evidence-beyond-chance](evidence-beyond-chance.md) | When a search distrusts its estimate, and how it finds blurred rows | Current |
| [local-centres](local-centres.md) | Blurred rows and glimpses where scenes are of several kinds | Current |
| [what-a-stretch-may-hide](what-a-stretch-may-hide.md) | Brief glimpses that hardly move a mean or a mark | Current |
| [recall-by-construction](recall-by-construction.md) | Cells for outliers, stretches and the stopping rule by gaps | Current |
| [cost-of-the-vector-stages](cost-of-the-vector-stages.md) | Rounds, bars and blocks at 40M and 100M rows, and the corpus on fresh seeds | Current |
| [same-hits-for-less](same-hits-for-less.md) | Kernels for AVX2, the limits of the memory, and what an uncovered segment costs | Current |
| [growth-of-a-search](growth-of-a-search.md) | The exponent of each kind of work from 10M to 100M rows, and recall with many shards | Current |
| [marks-at-scale](marks-at-scale.md) | Who paid for the marks at a billion rows, batched probes, and the copies of a stripe | Current |
| [joined-marks-and-reads](joined-marks-and-reads.md) | A level's marks side by side in memory, and neighbouring blocks in one read | Current |
| [lists-and-probes-at-a-billion](lists-and-probes-at-a-billion.md) | Labels for `<>`, one forecast for all stripes, the deep probe, and why the stages were not halved | Current |
| [what-is-left-at-a-billion](what-is-left-at-a-billion.md) | The page cache before a wave, scans that resume, sets by level, and a profile of real machines | Current |
| [prompts-on-long-vectors](prompts-on-long-vectors.md) | The recall of prompts at 768 dimensions, by the table's size | Current |
| [recall-at-any-size](recall-at-any-size.md) | Where hits are lost as a table grows, in models of up to four billion rows | Current |
| [recall-at-768-dimensions](recall-at-768-dimensions.md) | Each kind's recall at 36M and 360M rows, on real machines | Current figures |
| [closer-look](closer-look.md) | Which queries took the closer look | Replaced by [searching-by-marks](searching-by-marks.md) |
| [crowded-vectors](crowded-vectors.md) | Rows that their codes cannot tell apart | Current |
| [second-layer](second-layer.md) | Which rows are worth their second layer on a large table | Current |
| [cost-of-a-cell](cost-of-a-cell.md) | Testing filters and words on the scanned cells alone | Current |
| [distance-limit](distance-limit.md) | Counting and paging within `max_distance` | Current |
| [warm-vector-search](warm-vector-search.md) | The CPU time of a search within segments | Partly replaced by [directory-of-cells](directory-of-cells.md) and [cost-of-a-cell](cost-of-a-cell.md) |
| [three-waves](three-waves.md) | What a cold query mounts, reads ahead and sends several times | Current |
| [cold-query](cold-query.md) | Requests and bytes of a query with nothing cached | Its choice of cells is replaced by [recall-by-construction](recall-by-construction.md) |
| [vector-stopping-rule](vector-stopping-rule.md) | The first stopping rule | Replaced by [recall-by-construction](recall-by-construction.md) |
| [vector-hubs](vector-hubs.md) | A list of the rows that are near to every prompt | Replaced by [recall-by-construction](recall-by-construction.md) |

## The two directories

| Entry | Subject | Status |
|---|---|---|
| [directory-runs](directory-runs.md) | Runs, which rule out segments | Current, except that runs no longer hold cells |
| [directory-of-cells](directory-of-cells.md) | One directory of cells for the whole table | Current |
| [directory-speed](directory-speed.md) | That directory's speed and stopping rule | Current |
| [marks](marks.md) | The index over residuals: its memory, its probe and its cost to build | Current |
| [building-in-parts](building-in-parts.md) | The largest tree and segment within an indexer's memory | Current |
| [keeping-up-with-ingest](keeping-up-with-ingest.md) | Covering new segments within seconds | Current |
| [overview](overview.md) | An index of cells within each run | Replaced by [directory-of-cells](directory-of-cells.md) |
| [cell-directory](cell-directory.md) | Why release 0.1.0 had no directory of cells | Replaced by [directory-of-cells](directory-of-cells.md) |
| [order-by-space](order-by-space.md) | Two studies of an index in the order of vector space, and why it was not built | Current |

## Text, filters and queries

| Entry | Subject | Status |
|---|---|---|
| [text-words](text-words.md) | Tokens and the query grammar | Current |
| [text-postings](text-postings.md) | What a segment stores for text | Current |
| [text-ranking](text-ranking.md) | BM25 within a segment | Current, where the runs cannot rank |
| [bm25-in-runs](bm25-in-runs.md) | BM25 over many segments at once | Current |
| [filter-index](filter-index.md) | Bins and slices of filter columns | Current |
| [filter-semantics](filter-semantics.md) | Giving the same results as DuckDB | Current |
| [one-handle](one-handle.md) | What a request holds of each snapshot that it reads | Current |
| [since](since.md) | What is new since a snapshot, at the cost of what has changed | Current |
| [joins](joins.md) | Columns of another table, and counts of distinct values | Current |
| [subqueries](subqueries.md) | Labels in another table | Current |
| [aggregates](aggregates.md) | Grouping, rates and means from the filter index | Current |
| [nested-filters](nested-filters.md) | List lengths, null structs and lists of structs | Current |
| [list-elements](list-elements.md) | Indexes into lists, lambdas, and lists of strings as text | Current |
| [segment-layout](segment-layout.md) | How a segment's parts are stored | Current |
| [row-sets](row-sets.md) | How sets of rows are represented | Current |
| [paging-groups](paging-groups.md) | Pages with `distinct_by` | Current |
| [batches](batches.md) | Many searches in one request | Current |
| [repeating-an-export](repeating-an-export.md) | Getting an export's rows again | Current |
| [cache-keys](cache-keys.md) | What the key of a cached result must hold | Current |
| [prompts](prompts.md) | Sentences and pictures, and the servers that encode them | Current |
| [mining](mining.md) | Deep rankings, their separation, and the nearest of several examples | Current |
| [samples](samples.md) | Fair samples, quotas for each value, and clips that overlap | Current |
| [clips](clips.md) | Sequences of rows, from their rarest step | Current |
| [edges-of-windows](edges-of-windows.md) | How far a window gives way on times that were computed | Current |
| [clips-by-example](clips-by-example.md) | Moments like an example, from a search for each of its rows and the codes of whole episodes | Current |
| [recipes](recipes.md) | Why an engine makes the recipes' changes | Current |
| [python-client](python-client.md) | The Python client | Current |

## Reading the table

| Entry | Subject | Status |
|---|---|---|
| [reading-the-lake](reading-the-lake.md) | Following an Iceberg table's metadata | Current |
| [pieces-of-history](pieces-of-history.md) | Why a commit costs a node little, however many snapshots are retained | Current |
| [finding-tables](finding-tables.md) | Finding indexed tables without flooding the catalog | Current |
| [outages-and-idle-tables](outages-and-idle-tables.md) | Stale answers on request, turns at the catalog, and tables that rest | Current |
| [clouds-and-access](clouds-and-access.md) | More catalogs and stores, and which settings to trust | Current |
| [store-reads](store-reads.md) | The store's client, stalls and throttling | Current |
| [page-decoding](page-decoding.md) | Decoding Parquet pages, and caching narrow columns | Current |
| [partial-pages](partial-pages.md) | Reading one vector from part of a page | Current |
| [fleet-row-fetch](fleet-row-fetch.md) | The row fetch on wide and unusual tables | Current |

## Indexing

| Entry | Subject | Status |
|---|---|---|
| [indexer-coordination](indexer-coordination.md) | How indexers share a table's work | Current, except for publishing by a catalog commit |
| [commit-cost](commit-cost.md) | Making a commit's cost independent of the table's size | Current |
| [freshness](freshness.md) | The time from a commit to its version | Current |
| [merges](merges.md) | When and how segments are merged | Current, as amended by [keeping-up-with-ingest](keeping-up-with-ingest.md) and [indexing-cost](indexing-cost.md) |
| [indexing-cost](indexing-cost.md) | The indexers' CPU time by job, and joining segments without the table's files | Current |
| [indexing-a-fleet](indexing-a-fleet.md) | The indexers' CPU time where streams are interleaved | Current |
| [row-map](row-map.md) | How row maps are stored | Current |
| [many-files](many-files.md) | Lists of files, packs and the paged ledger, for very many data files | Current |
| [many-indexers](many-indexers.md) | Stragglers, the training and the first level among hundreds of indexers | Current |
| [one-window-a-store](one-window-a-store.md) | A window on each store, steered by its delay | Current |
| [holes](holes.md) | Going on from a version that lacks some files | Current |
| [ten-billion](ten-billion.md) | The plan and the predictions for ten billion rows on 250 machines | Current |
| [ten-billion-again](ten-billion-again.md) | A second attempt at ten billion rows, and a run on four billion | Current figures |
| [row-matching](row-matching.md) | Recognising a row after a compaction | Current |
| [supplements](supplements.md) | Adding a column without building the others again | Current |
| [column-signatures](column-signatures.md) | When a schema change makes a segment unusable | Current |

## Versions

| Entry | Subject | Status |
|---|---|---|
| [publishing-without-a-race](publishing-without-a-race.md) | Publishing by a conditional write | Current, but [tagging-before-serving](tagging-before-serving.md) replaces its timing of tags |
| [tagging-before-serving](tagging-before-serving.md) | Tagging a snapshot before it is served | Current |
| [commits-by-consent](commits-by-consent.md) | Why lakepin commits to a table only with consent | Current |
| [what-may-commit](what-may-commit.md) | Every commit, and every write or deletion of a table's file | Current, as amended by [commits-by-consent](commits-by-consent.md) |
| [expiry-without-commits](expiry-without-commits.md) | Serving and publishing beside an expiry, without tags | Current |
| [kept-names](kept-names.md) | Why a tag is searched only once it is kept | Current |
| [registry](registry.md) | Which index a table has, among copies, clones and restores | Current |
| [decisions](decisions.md) | What orders the copies of a registration after a restore, and format 8 | Current |
| [checking-the-registry](checking-the-registry.md) | What a model and a simulation found in the registry | Current |
| [definitions](definitions.md) | Which definition a snapshot or a tag has | Its inference for engines' tags is replaced by [kept-names](kept-names.md) |
| [whose-index](whose-index.md) | Telling copies and clones apart by their traces | Replaced by [registry](registry.md) |
| [migration](migration.md) | Bringing the indexes of earlier releases to format 5 | Current |
| [what-may-delete](what-may-delete.md) | Every deletion and overwrite of an index's files, and what authorises it | Current |
| [publishing-and-clean-up](publishing-and-clean-up.md) | Safe clean-up, and publishing by a catalog commit | Its publishing is replaced by [publishing-without-a-race](publishing-without-a-race.md) |

## Serving

| Entry | Subject | Status |
|---|---|---|
| [serving](serving.md) | One model for routing, and one plan for residency | Partly replaced by [taking-turns](taking-turns.md) |
| [one-copy-a-zone](one-copy-a-zone.md) | Three copies, and no cold call while a copy lives | Current |
| [full-nodes-refuse](full-nodes-refuse.md) | Among many nodes, the one that is called refuses an overload | Current |
| [slow-hosts](slow-hosts.md) | A node tells of its own waits, and a light query keeps to one zone | Current |
| [copies-in-spare-time](copies-in-spare-time.md) | One pace for copying and sending, and merges that arrive warm | Current |
| [taking-turns](taking-turns.md) | Two warm sides, copies in idle time, and the newest query first | Partly replaced by [one-copy-a-zone](one-copy-a-zone.md) |
| [events-at-the-peak](events-at-the-peak.md) | Faults and an overload at a measured peak, and many nodes at 800 queries a second | Current |
| [users-rates](users-rates.md) | 800 queries and 200,000 new rows a second on one machine, beside bb048b95 | Current |
| [placement](placement.md) | Which node owns a segment | Its hashing is current, and its routing is replaced by [serving](serving.md) |
| [slots](slots.md) | Owners that growth, merges and deletes leave alone | Current |
| [handovers](handovers.md) | Zones, and nodes that join and leave | Partly replaced by [taking-turns](taking-turns.md) |
| [room-and-rations](room-and-rations.md) | A lost zone on full disks, and cold queries on a slow store | Current |
| [after-a-lost-zone](after-a-lost-zone.md) | What the survivors of a lost zone do to themselves, and a backlog that is announced | Partly replaced by [taking-turns](taking-turns.md) |
| [detours](detours.md) | Where the cores go after a fault, and calls that only avoid a queue | Its detours are replaced by [taking-turns](taking-turns.md) |
| [unsteady-nodes](unsteady-nodes.md) | Nodes that lose time in bursts | Current |
| [homes](homes.md) | A table on only some of a thousand nodes | Current |
| [membership](membership.md) | How nodes find each other | Current, but [placement](placement.md) replaces its bound on load |
| [stampede](stampede.md) | Bringing a new version to a thousand nodes | Its second design is current |
| [peer-calls](peer-calls.md) | The protocol between nodes | Current |
| [call-cost](call-cost.md) | The CPU time of a call | Current |
| [cold-code](cold-code.md) | How the program is linked, since most of a query's code runs on cold caches | Current |
| [narrow-pieces](narrow-pieces.md) | How narrow columns lie on the cache's disk, and when a full one takes a page | Current |
| [what-ingest-costs-a-node](what-ingest-costs-a-node.md) | Why a query costs more under ingest, the packing of narrow columns, segments that commits move, and exports | Current, except that [symbols](narrow-pieces.md#symbols-in-place-of-both-compressors) have replaced LZ4 and zstd |
| [main-job-in-a-fleets-order](main-job-in-a-fleets-order.md) | What the slowest queries waited for under interleaved ingest, and where the CPU time goes | Current |
| [cpu-a-query](cpu-a-query.md) | Where a query's CPU time goes, once no pass is left | Current |
| [overload](overload.md) | Lanes and fair shares | Current, but [admission-on-many-nodes](admission-on-many-nodes.md) replaces its signal of overload |
| [admission-on-many-nodes](admission-on-many-nodes.md) | Admission when every query visits every node | Current |
| [steering-by-work](steering-by-work.md) | Admission by work, short lines, and the trial of the slowest node | Current |
| [node-cache](node-cache.md) | A node's memory and disk caches | Current, but [disk-waves](disk-waves.md) replaces its blocking reads |
| [disk-waves](disk-waves.md) | The disk cache on a slow or full disk | Current |
| [allocator](allocator.md) | The choice of memory allocator | Current |
| [charging-memory](charging-memory.md) | How a search pays for its memory, and the values of a few rows | Current |
| [ordinary-outages](ordinary-outages.md) | Four ordinary events that stopped the service, and their fixes | Current |
| [on-call](on-call.md) | The query log, metrics and alerts | Current |
| [sampled-recall](sampled-recall.md) | Measuring recall on live traffic | Current |
| [cold-start](cold-start.md) | Nodes that never got warm | Largely replaced by [serving](serving.md) |

## Tests and measurements

| Entry | Subject | Status |
|---|---|---|
| [checking-the-first-fixes-of-0.7](checking-the-first-fixes-of-0.7.md) | What testers found in 0.6.0 and in the fixes after it | Current |
| [reference-workload](reference-workload.md) | The generated table, and how answers are checked | Current |
| [time-of-the-checks](time-of-the-checks.md) | Running all checks side by side | Current |
| [cores-of-their-own](cores-of-their-own.md) | Judging lateness apart from load, and records with too few answers | Current |
| [failures-by-chance](failures-by-chance.md) | Tests that failed now and then, and the length of a full run | Current |
| [edge-cases](edge-cases.md) | The cases that the manual's rules do not show | Current |
| [structure](structure.md) | Names, the stages of a query, and circles of imports | Current |
| [fault-testing](fault-testing.md) | Testing the promises while processes fail | Current |
| [checking-0.5.0](checking-0.5.0.md) | The independent check of every promise, with Spark as the writer and the truth | Current |
| [checking-the-fixes](checking-the-fixes.md) | What testers found in the fixes of bfd5146d's bugs, and what is unchecked | Current |
| [checking-three-changes-of-the-search](checking-three-changes-of-the-search.md) | New shapes of data against the hasty look, the forecast and the deep probe | Current |
| [checking-the-changed-tests](checking-the-changed-tests.md) | An independent reading of the tests that changed with the consent, kept names and turns | A record of findings |
| [checking-the-consent](checking-the-consent.md) | A model tester's runs of the upgrade, and of both modes of commits | A record of findings |
| [checking-the-consent-again](checking-the-consent-again.md) | A second such check, and one of lists, `since`, samples and windows | A record of findings |
| [checking-joins](checking-joins.md) | A model tester's recalls and scans after joined merges, and checks of `join` and `clips` | A record of findings |
| [checking-the-upgrade-to-0.6](checking-the-upgrade-to-0.6.md) | Upgrades of a running cluster by the changelog, with both choices, and installs from outside the checkout | A record of findings |
| [checking-release-0.6](checking-release-0.6.md) | The independent check of every promise before release 0.6.0, and the long runs on its binary | A record of findings |
| [release-0.5.0](release-0.5.0.md) | The long runs, upgrades, installs and timings before that release | Current |
| [finding-missed-rows](finding-missed-rows.md) | Data and queries that show lost recall | Current |
| [real-writers](real-writers.md) | What PyIceberg, Spark, Sail and Trino showed | A record of findings |
| [spec-review](spec-review.md) | A reading of the code against the specifications | A record of findings |
| [spec-review-2](spec-review-2.md) | A second such reading | A record of findings |
| [going-wide](going-wide.md) | Every feature, on a table unlike the generated one | A record of findings |
| [baseline](baseline.md) | The first commit that ran from start to finish | Earlier figures |
| [billion-with-marks](billion-with-marks.md) | A billion rows with marks, ingest and a lost zone | Earlier figures |
| [billion-at-the-users-rates](billion-at-the-users-rates.md) | A billion rows at 800 queries and 200,000 new rows a second | Earlier figures |
| [a-thousand-nodes](a-thousand-nodes.md) | 252 and 1,008 nodes at 800 queries a second | Current figures |
| [billion-in-a-fleets-order](billion-in-a-fleets-order.md) | The same load on interleaved rows, with a copy in each zone | Earlier figures |
| [billion-with-paced-copies](billion-with-paced-copies.md) | That run again, after the fixes that it led to | Current figures |
| [real-machines](real-machines.md) | The first runs on a cluster, at 100M rows | Earlier figures |
| [versus-lance](versus-lance.md) | How lakepin was measured beside Lance and Qdrant | Current |
| [earlier-figures](earlier-figures.md) | The figures of releases 0.1.0 and 0.2.0 | Earlier figures |
| [figures-of-0.6](figures-of-0.6.md) | The figures of release 0.6.0: ingest, a fleet's order and events, beside bb048b95 and the first version | Current figures |
| [figures-of-0.5.0](figures-of-0.5.0.md) | The figures of release 0.5.0, and the targets that it met and missed | Earlier figures |
| [figures-of-0.3.0](figures-of-0.3.0.md) | The figures of release 0.3.0, up to a billion rows | Earlier figures |
| [feature-speed](feature-speed.md) | Each feature through HTTP, the command line and Python | Earlier figures |
