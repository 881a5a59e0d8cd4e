# Full nodes refuse

## The problem

Only a query's coordinator could refuse it. That works for a few nodes, each of which sees hundreds of queries a second. It failed for a hundred ([H373](bugs/H373-many-nodes-collapse.md)), and on a billion rows without a zone ([H454](bugs/H454-a-lost-zone-at-a-billion-rows.md)).

| Cause | Evidence |
|---|---|
| A line refuses nothing before it holds 16 queries and has stood while 64 ended | At 19 queries a second that is a second of waiting, and at three it is the whole deadline |
| A window follows the mean call, which a few full nodes hardly move | On a billion rows, eight nodes' searches waited 110 to 200 ms, and windows stayed at 8 to 25 |
| A late or refused call was repeated on former owners | Dozens had owned something while the cluster started. On 100 nodes they declined up to 1,900 calls a second |

## The rules

They hold beyond 12 nodes. Smaller clusters are admitted as before, since a gate refuses a query before it has cost anything.

- A node refuses a light query's call if the work before it would take over 100 ms, or a fiftieth of its deadline. That is the searches in line times their recent pace, and twice the lag of its threads.
- The coordinator then asks another owner that has not shown a long queue. If there is none, the query gets 429, also with `allow_partial`.
- A calm node bears a second more. Long waits use that grace up, and it returns once nothing has been refused for a second.
- A query that has run for a while may wait twice as long, and a client that uses less of the node may wait longer by as much.
- A gate lets 32 light queries run, whatever their waits.
- A repeated call goes only to an owner, or to a node that has told of its copy. That holds for any number of nodes.
- The longer searches of light queries get their cores by the query's age, as the brief ones did.

## Figures

These are of the simulation, at two and a half times the usual load, from 2 s after that began. The figures of real processes are in [H373](bugs/H373-many-nodes-collapse.md).

| Design | 100 nodes: in time, as a share of the nominal peak | 400 nodes |
|---|---|---|
| Nodes refuse, and the gates are unchanged | 0.00, since queries stood in lines for 1.5 s | 1.66 |
| Lines of one or two queries, and no node refuses | 1.44 | 0.01 |
| Both | 1.44, with a p99 of 440 to 540 ms | 1.04 |
| Windows of at least 16, and no node refuses | 0.00 | |
| **Those windows, and nodes refuse** | 1.61, and 99.7% of the answers | 1.67 |

## What failed

| Option | What it gave |
|---|---|
| Refusing beyond 50 ms | A slow last owner failed queries that would have been answered in 270 ms |
| Windows of at least 16, as in the table above | Beside a part whose owners were all slow or cut off, other queries were refused in the lines: 41 to 57% failed, where 40 to 47% do now, and 23 to 49% did before |
| Refusing in small clusters too | The queries that had waited for a restart's copies were refused for a second more |
| Refusing only beyond 16 nodes | A cluster of 24 stopped refusing when it lost a zone |
| A refusal narrows the coordinator's window | Beside a slow last owner, 240 to 410 of 800 queries a second were in time, where 430 are now |
| Any long wait uses up the grace at one pace | A node that was slightly overloaded for a few seconds refused up to a fifth of the queries |
| A refused call is repeated only on a prompt node | Queries failed while the other owner paused for 100 ms |
| Dropping a call once it has waited too long | By reasoning, each node would serve another half of the queries. A refusal on arrival cancels the query's other calls while they still wait |
