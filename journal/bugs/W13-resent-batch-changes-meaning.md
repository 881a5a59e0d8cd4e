# W13: a batch changed its meaning in its second request

**Found by** two model testers, at release 0.3.0.

**How it showed.** A batch that took a second request switched to an altered index, gave one query's `now` to the others, or failed after a column was added.

**Cause.** Each client rebuilt the batch's meaning from its answers, and kept only the snapshot's id. That does not name the schema, or a kept name's definition.

**Fix.** The node states what the batch has fixed in the header `Lakepin-Resume`, and the clients send it back. It holds the snapshot, any tag, the schema, a digest of the searched columns, and `now`.
Sending each query's `reading` was the other option. It needed the same bookkeeping in every client, and missed a change of the default column. A field in each line would have made a batch's answers differ from single ones.

**Twins.** A tag that has moved or gone falls back to the snapshot's id. A table that gets its first snapshot meanwhile is refused. Python's `all_pages` followed cursors only after the whole batch, when they might have ended, and now does so at once.

**Cost.** A new header and request field. An alter of the head between two requests fails the batch, unless it runs on a kept name.

**Tests.** The first four in `tests/client/test_resumed_batches.py`.
