# Following a table at the cost of what changed

## The problem

Indexers and watchers poll a table four times a second, and diff its files at each commit. The `iceberg` crate's
catalogs cannot commit a tag, its metadata cannot list refs, and its scan applies deletes without telling which
positions they hit. So `crates/lake` uses the crate for its formats only.

## Choices

Times are from a development build (optimisation level 1, dependencies 2) on a busy 32-core machine, with SQLite
and files in memory.

| Step | Without the saving | With it |
|---|---|---|
| Poll an unchanged table of 5,000 snapshots (1.25 MB of metadata) | 11 ms to read and parse | 0.3 ms: compare the metadata's location, or send the ETag |
| Live files after an append, 2,000 manifests | 592 ms | 31 to 41 ms: parsed manifests are kept by path |
| Find the indexed ones among 1,000 tables | 131 ms | 14 to 18 ms: only changed tables are read, 32 a pass |

The manifest list is still read whole at each commit, and the list of files is built anew. A commit of properties
and tags to that table of 5,000 snapshots takes 22 to 27 ms.

- **Edit the JSON, do not rebuild it.** The crate's builder drops fields that it does not know and stamps our wall
  clock. Its own parser refuses metadata whose times run backwards by a minute, so one indexer with a wrong clock could
  make a table unreadable. Our commits patch four fields and add 1 ms.
- **Send a slow read again, do not time it out.** `object_store` has one limit for all requests of a client. A limit
  of a second would fail for ever on a slow link, and on every large upload. A second copy after 1 s keeps the first alive.
- **Paths in position deletes must match exactly,** as the specification says. Treating `s3a://` as `s3://` there
  looked helpful, but our answers must equal an engine's scan.
- **Equality deletes are pruned by the bounds of integers and strings only.** A date that is promoted to a timestamp
  changes its unit, and floats have NaN.

## Wrong guesses

- I expected `object_store` to retry any broken connection. It does not for conditional writes, and MinIO closes the
  connection after a 412, so the claim that followed a refused one failed. Only the run against MinIO showed it.
- S3's `SignatureDoesNotMatch` repeats the signed headers, session token included, and `object_store` puts a reply's
  body in its errors. Refusals are now cut down to their code and message before it sees them.

## Storage settings that change

A process kept the settings of a table's first load, so a new key or endpoint needed a restart.

| Option | Verdict |
|---|---|
| One storage for all states of a table, which each load updates. A file finds its client at each read | Chosen: mounted files outlive their credentials |
| Send the settings to nodes with the watchers' news | Not built: they may hold secrets |
| Every node loads the table now and then, less often in a larger cluster | Chosen. It adds at most two loads a second a table, but among 1,000 nodes an old key must stay valid for 17 minutes |
