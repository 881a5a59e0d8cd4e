# Repeating an export

## Problem

An export recorded its query and its snapshot, and that does not fix its rows. After `index alter --stem` a repeat gave 2,331 rows for 1,973, and
after a change of metric 18 for 9,345. After one column took another's name it gave other ids, since `exact` reads a snapshot with its own schema
and the export had used the current one. All of these ended with success. The web page's clicks had the last fault too.

## Options

| Option | Outcome |
|---|---|
| Record the id of the index's definition, and refuse any other | Refuses after a change to a column that the query never touches, and cannot say what changed. Not built |
| Record the table's status, and compare it in the clients | The same logic twice, and the status is that of the head and not of the snapshot. Not built |
| Only compare the rows with the file's | Catches everything, but names no cause, and refuses after a rename where the same rows can be had |
| The answer tells how it was read, and a request can be held to that | Names the cause, once, on the node. It cannot see that a merge has changed an approximate ranking |

## Choice

The last two together. A reading is the schema's id, and the metric or the words of each column that was searched. A version holds two schemas, the
snapshot's own and the one that was current, so a reading with either is served. A third is refused, although the table's metadata may still have it.

A repeat goes by the recorded name while that leads to the recorded snapshot, since a kept name also keeps its definition. Otherwise it asks for the
snapshot by its id.

That look at the name and the query are two requests. The history checker twice moved a tag between them, and the repeat was then refused with a wrong cause. Both clients now look at the name again after the first page, and start over by the id if it has moved. A test moves it at just that moment, from a relay.
