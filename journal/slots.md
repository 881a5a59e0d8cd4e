# Slots that outlive their segments

## The problem

On a billion rows, each step of the bound on a node's load moved a tenth of the index, and those bursts had two thirds of all failures ([H453](bugs/H453-growth-moves-a-tenth-of-the-index.md)).
New and deleted segments should move no others, and a node that comes or goes only a few shares. Disks and a lost zone's heirs should stay within 1.1 to 1.15 of the mean, and a node that has just started must find the same owners as the rest.

## The options

| Way | What it does |
|---|---|
| Steps | As before: one bound for all parts, from their total, in steps of a sixteenth |
| Blend | As the total nears the next step, ever more parts take the owners that they will have then. It stores nothing |
| Prefix | Each part's bound follows the parts before it. It stores nothing |
| Slots | The root stores slots, each with a name, a size and its parts. Those of the first version share one bound, and each later one's follows the slots before it |

`experiments/placement-study` runs them on the real placement, with the indexer's merge policy and commits of about 200,000 rows. Segments have at most 4M rows, but for the lines with 16M or no cap and the two smallest tables. Each figure is the mean of four seeds.

*Moved* is the old rows that change owners for each new one. *Burst* is the most that ten commits moved. *Disk* is the fullest node over the mean, on average and in the worst version.
*Heirs* is the busiest node over the mean after the worst zone's loss, while living owners take turns. *Leaving* is the shares that move when one node leaves for good.

| Table and nodes | Way | Moved | Burst, % of the index | Disk | At worst | Heirs | Leaving |
|---|---|---|---|---|---|---|---|
| 1B, ingest, on 32 | Steps | 1.82 | 11.3 | 1.08 | 1.12 | 1.18 | 4.0 |
| | Blend | 1.63 | 1.9 | 1.13 | 1.22 | 1.22 | 3.6 |
| | Prefix | 0 | 0 | 1.08 | 1.15 | 1.17 | 9.0 |
| | **Slots** | 0 | 0 | 1.07 | 1.09 | 1.16 | 6.3 |
| 1B, the oldest deleted, on 32 | Steps | 2.66 | 3.6 | 1.08 | 1.11 | 1.18 | 4.0 |
| | Blend | 5.62 | 4.5 | 1.12 | 1.22 | 1.20 | 3.9 |
| | Prefix | 46.71 | 26.8 | 1.08 | 1.16 | 1.18 | 9.3 |
| | **Slots** | 0 | 0 | 1.09 | 1.12 | 1.16 | 5.9 |
| 1B, old ones rewritten, on 32 | Steps | 5.52 | 23.8 | 1.08 | 1.11 | 1.17 | 4.1 |
| | Blend | 5.02 | 4.9 | 1.13 | 1.22 | 1.21 | 3.8 |
| | Prefix | 18.36 | 28.1 | 1.08 | 1.16 | 1.18 | 8.8 |
| | **Slots** | 0 | 0 | 1.09 | 1.13 | 1.17 | 6.0 |
| 1B, all merged into 16M, on 32 | Steps | 13.97 | 60.9 | 1.18 | 1.33 | 1.33 | 7.0 |
| | Blend | 13.23 | 58.5 | 1.24 | 1.57 | 1.39 | 7.1 |
| | Prefix | 16.85 | 158.3 | 1.24 | 1.41 | 1.43 | 5.4 |
| | **Slots** | 1.38 | 40.0 | 1.19 | 1.71 | 1.37 | 7.8 |
| 1B, grown from nothing, on 32 | Steps | 1.56 | 9.4 | 1.07 | 1.10 | 1.13 | 3.6 |
| | Blend | 1.28 | 1.2 | 1.10 | 1.17 | 1.15 | 3.4 |
| | Prefix | 0 | 0 | 1.08 | 1.10 | 1.14 | 10.0 |
| | **Slots** | 0 | 0 | 1.09 | 1.12 | 1.15 | 10.0 |
| 1B, grown, no cap, on 32 | Steps | 2.29 | 17.3 | 1.11 | 1.22 | 1.22 | 4.6 |
| | Blend | 2.04 | 4.0 | 1.17 | 1.39 | 1.27 | 4.4 |
| | Prefix | 0 | 0 | 1.15 | 1.25 | 1.27 | 9.1 |
| | **Slots** | 0 | 0 | 1.15 | 1.25 | 1.26 | 10.2 |
| 10B, ingest, on 100 | Steps | 1.58 | 6.5 | 1.07 | 1.10 | 1.15 | 4.6 |
| | Blend | 0.82 | 0.1 | 1.11 | 1.13 | 1.18 | 4.5 |
| | Prefix | 0 | 0 | 1.06 | 1.08 | 1.13 | 22.3 |
| | **Slots** | 0 | 0 | 1.05 | 1.06 | 1.13 | 6.1 |
| 3.6B, grown, on 100 | Steps | 0.97 | 5.6 | 1.06 | 1.08 | 1.15 | 6.0 |
| | Blend | 1.21 | 0.2 | 1.11 | 1.14 | 1.17 | 4.9 |
| | Prefix | 0 | 0 | 1.08 | 1.09 | 1.15 | 19.9 |
| | **Slots** | 0 | 0 | 1.08 | 1.09 | 1.15 | 19.6 |
| 100M, ingest, on 12 | Steps | 2.12 | 27.5 | 1.12 | 1.29 | 1.21 | 3.0 |
| | Blend | 1.94 | 22.0 | 1.16 | 1.48 | 1.25 | 3.0 |
| | Prefix | 0 | 0 | 1.08 | 1.21 | 1.21 | 6.4 |
| | **Slots** | 0 | 0 | 1.08 | 1.19 | 1.18 | 5.6 |
| 20M, ingest, on 4 | Steps | 0.51 | 10.3 | 1.06 | 1.16 | No zones | 1.2 |
| | Blend | 0.46 | 9.1 | 1.09 | 1.19 | No zones | 1.2 |
| | Prefix | 0 | 0 | 1.03 | 1.10 | No zones | 1.6 |
| | **Slots** | 0 | 0 | 1.05 | 1.12 | No zones | 1.4 |

**Slots were chosen.** They alone move nothing under both growth and deletion, and their balance is about that of the steps. Growth goes on all day, and an operator changes the members seldom. A node that is lost and returns under its name moves nothing either way.

## The rules

These figures are from drafts of the study, on the same bounds and cases.

| Rule | Without it |
|---|---|
| A slot takes several smaller parts | With one part of like size in each, the holes of deleted segments stayed. The fullest disk was 1.25 in place of 1.08 |
| The first version's slots share one bound | A leaving node moves 9 shares in place of 6 at a billion rows, and 22 at ten billion. Those are the lines for *Prefix* |
| A later slot may exceed the bound by its own size for each 20 nodes, and at most twice | A node that left a grown table moved 27 of 32 shares. On four nodes a part of leeway saved a fifth of a share, and took the fullest disk from 1.03 to 1.09 |
| All slots are made anew when the parts that stay fill under half of them | After all segments had merged, the fullest disk averaged 1.32 in place of 1.20 |
| A slot takes no part that is over four times smaller | Not measured. Twenty fresh segments could share two owners |

The planner gives out the slots as it publishes, from those of the served version. So an announced merge has its slot from its announcement on, and a restart or a rollback changes none.
Runs have slots too, by their bytes. No sequence of runs was measured. Stripes need none, since their copies keep their names and weights. A root of an earlier format is placed as before, and so are the tables of the simulation.

## What failed

- **A bound that rises smoothly.** It moved 8.5 rows for each new one, and its bursts were as large. Any change of the bound places the last quarter anew.
- **Leeway as a share of the total.** The first slots then have none, and a change among them spreads to all others. With a tenth of leeway, a leaving node moved 16 shares of a grown table. One part of leeway had the same balance, and moved 8.
- **No bounds on who leads and who inherits.** It took a leaving node from 10.4 shares to 7.6, and the heirs from 1.15 to 1.18. But disks that are too small for turns need the first of them.
- **Reading an earlier root by appending two empty lists to its bytes.** A checksum follows the header.

## What is left

- A node that comes or goes moves more than it did, and most on a table that grew from nothing ([H540](bugs/H540-a-change-of-members-moves-more-of-a-grown-table.md)).
- The heirs of a billion rows are at 1.16, and 1.26 with few large segments. The steps had 1.18 and 1.22.
- Making the slots anew is one burst. It takes a table that doubles in one version, loses half of its rows, or has nearly all of its segments merged. Before that, the fullest disk reached 1.7 in the study.
- A root takes about 38 bytes more for each segment and run.
- A scan still calls most nodes while some are passed over. Giving each node only a few second owners does not follow from slots, and was not tried.
