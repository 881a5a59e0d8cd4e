# A second reading against the specifications

The [first](spec-review.md) had only the table spec at hand. For this one a model that had not written the code opened
`apache/iceberg` at 7f879b1136 (the table spec, Puffin, the REST catalog's OpenAPI document, and Java's S3 and JDBC code),
`apache/parquet-format` at 24102ed, and botocore's model of S3. Most faults were found by reading, and their tests were
written with the fixes. No real AWS account or hosted catalog was at hand, so S3 and REST ran only against our own servers.

## Fixed

| Source | Fault | Effect |
|---|---|---|
| Java's and PyIceberg's S3 settings | `s3.sse.*` was ignored | **Index files, which hold words and filter values, missed the table's KMS key.** A table under a customer's key could not be read |
| Column projection | The name mapping went before an identity partition's value | **Wrong values** where an imported file's column disagrees with its partition. A null partition value still yields to the column, since PyIceberg records null for a file without statistics |
| Scan planning, note 3 | Partitions of 0.0 and -0.0 were equal | **An equality delete reached both** |
| `LoadTableResult` | `scan-planning-mode: server` was ignored | Rows that the server hides would be served. Such a table is refused |
| `LoadTableResult` | A table's own `token` was ignored | Commits refused |
| `/v1/config` | Headers in the server's configuration were ignored | Requests refused |
| Java's `RESTUtil` | `+` was sent unescaped in paths | Table `a+b` read as `a b` |
| OAuth2 | One failed renewal discarded a token with a fifth of its life left | An outage of the issuer stopped service early |
| Snapshots, version 1 | `manifests` without a list, and lists without counts after an upgrade | One old snapshot refused the whole table. Lists are now read by our own Avro code, like manifests |
| Appendix F | A relative `write.metadata.path` was taken from the working directory | The catalog would point at a file on the indexer's disk |
| `PutObject` | A 409 on a conditional write counted as "taken" | A claim waited for the next listing |
| `FLOAT16` | Refused, though PyIceberg imports it as `float` | Half-precision embeddings could not be indexed |
| Our own interface | The default `select` left out only indexed vectors | A second embedding came with every hit |

Two things were deliberately not taken from a catalog. Its configuration cannot move `oauth2-server-uri`, where our secret
goes. And a metadata file is never written under a customer's key that only the table's own properties hold.

## Parquet from other writers

The files of `apache/parquet-testing` (`data` and `bad_data`) were each made a table, selected whole through a node, and
compared with PyArrow 27. Of 78, 69 agreed. Four damaged ones were refused by both, and one read as null because it
holds another field's id, which is right. Five more were left out: four that PyArrow or PyIceberg would not take, and one of 2 GB.

| Still refused | Why it stays |
|---|---|
| `nation.dict-malformed` | A chunk's size leaves out its dictionary's header |
| `dict-page-offset-zero` | The `parquet` crate cannot parse its footer |
| `int96_from_spark` | Its year 290,000 does not fit once the day and the nanoseconds are added without wrapping |
| `map_no_value` | Iceberg's maps have values |

`tests/test_imported_files.py` now reads 74 files from PyArrow, DuckDB and Polars, in each codec, encoding and page version.
Only float16 needed a fix.

## Read and found right

Deletion vectors' framing and checksum. Paging, prefixes, the namespace separator, the order of defaults and overrides,
ETags, the choice among vended credentials, and which statuses leave a commit unknown. The JDBC catalog's swap. The five
rules for old lists. S3's 403 for a missing key, which the policies allow for.

## Left

- S3 keys with `//`: `object_store` cannot name them, and signs before our transport could rewrite a path.
- Shredded variants, bit-packed levels, LZO and ALP are refused with the reason. Pages' own CRCs are not checked.
- By reading, the `iceberg` crate panics when it writes the default of a `timestamptz` that lies before 1970 and has a
  fraction of a second. Such a table could not be indexed.

## As a new user

A table of another shape went through the commands, HTTP, the Python client and the web page, with only the docs. What
tripped: JSON files with a byte order mark were refused, and the page showed an unindexed embedding on every card.

From a clean clone of c545f6b, as `nobody`, the README's demo ran as printed. `scripts/test` on two shared cores took 11 minutes
after the build, without the engines, MinIO or outside data. One test failed, on a `tarfile` argument that Debian 12's Python 3.11.2 lacks.
