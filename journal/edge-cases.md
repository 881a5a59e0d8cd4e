# Edge cases

The manual had grown to 34,500 words, largely by listing cases. For release 0.6.0 it states rules instead. Most of its cases follow from a rule, such as "a filter matches what DuckDB's would" or "a field that cannot be honoured is refused", and those were deleted.
The cases below follow from none, and few users meet them. They were true at that release.

## Queries

- A default `select` also leaves out a list of integers that is indexed as a vector. A list of structs that holds a vector gives its other fields, as in `detections.label`.
- In JSON, a year outside 0 to 9999 has a sign.
- A `count` with a vector leaves out the examples and the rows without a usable vector.
- Under fusion with `distinct_by`, each value is shown by its better-ranked row.
- `since` refuses a snapshot from before a decimal got another scale, or most vectors another length. To repeat its export after an expiry, keep both snapshots.
- In clips by steps, the limit of 2,000,000 rows also holds for another step's rows near the rarest step's, in one group.
- In clips by example, rows that tie in `order` follow each other by file and position. Rows with a null in `by` or `order` are passed over, also in the example.
- `mine` with `distinct_by` separates only each value's best row. Only kept rows count for `per`, and null is one value.
- `as_of` is refused if it is over 60 s later than both the node's clock and the last commit.
- Beside a named snapshot, `max_staleness_ms` applies only to the tables of subqueries, and is refused if there are none.
- A query of a batch that runs out of time or memory beside the others is run again alone. The strictest `max_staleness_ms` of a batch file holds for all its queries.
- After an encoder has missed a deadline, a batch's other prompts fail at once, unless they may wait longer. An older snapshot uses the column's encoder, whatever the column was called then.
- A query is heavy from the start if it takes the nearest of over four examples, or has over 64 KiB of filters and words.

## Filters and text

- White space around quoted text counts only in a string or a binary value. A UUID may be written as its 16 bytes.
- After a comment or a string such as `E'…'`, the spaces and punctuation inside strings count towards a filter's limit too.
- In a text query, curly quotes and full-width parentheses work like plain ones.
- A prefix's `tf` is the sum of its words', and its `df` is the number of rows that hold any of them.

## Clients

- A batch's CSV file may begin with `sep=;`, and with `--batch-key` it may have five lines of title. Spaces are part of a text key, and are ignored around other values. Blank lines are skipped.
  A key may have the leading `'` that lakepin added to it. `""` is empty text or null, so it is refused if the table has both rows.
- The text that gains that `'` starts with `=`, `+`, `-`, `@`, a tab or a carriage return.
- `--output` follows a symbolic link. A `.npy` file may hold floats of 16, 32 or 64 bits.
- Python's first try of a call has its whole `deadline_ms`, whatever `timeout_s` is. If another table takes the name, one call waits for that whole deadline.
- `to_iceberg` leaves a request of over 32,672 bytes on Hive, or 512,000 on Glue, out of the table's properties.
- The web page scales down a picture of over 200 kB.

## Indexes and catalogs

- If the old schemas expire before an indexer has seen a rename, `index status` may list the column as missing. Add it under its present name.
- If imported files hold a dropped and re-added column with another type, it delays commits until it is removed from the index.
- `add_files` does not reuse a branch's index, as a fast-forward or a cherry-pick does.
- Indexers follow a restore of the catalog after 30 s.
- If one table gets two indexes at two addresses, each serves its own, and only one makes commits. `doctor` says so at the other's address.
- A purge leaves two small files that record the drop. `index orphans --delete --index ID` removes an index only once nothing has used it for 45 s.
- Both schemas of the SQL catalog work, and so do URIs such as `postgresql+psycopg2://`.
- In a location, `%`, `#` and `+` stand for themselves, and on S3 a table's may hold `//`. A bucket in another region is found by itself.
- Nodes with different cluster keys form separate clusters, each of which answers correctly.
