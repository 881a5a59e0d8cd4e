# More catalogs and stores, and whom to trust

## The problem

Only S3 and REST or SQL catalogs worked, and one token read every table. Worse, a table's writer could set `s3.endpoint`, and every process
then sent signed requests there. The same trust ran through every location in a table.

## Libraries

| Need | Options | Choice |
|---|---|---|
| AWS credentials | `object_store`'s chain lacks profiles, roles and single sign-on. `aws-config` has them, for about 30 more crates | `aws-config`, on the `ring` that we already build. Development builds do not optimise its clients |
| Glue | `aws-sdk-glue` is 43 MB of source, for the seven calls that we make. Its build was not timed | JSON requests, signed by `aws-sigv4`. The REST catalog shares that signer |
| Hive | `hive_metastore` is 11 MB of generated source, and brings an RPC framework | The `thrift` crate, which `parquet` already builds, with untyped values. An update replaces the whole table, so a generated type would also drop the fields of newer metastores |
| Google and Azure | `object_store` has both | One small trait: read the settings, read a vended grant, build the client |
| Tokens | `jsonwebtoken` needs either a C library or RustCrypto | RustCrypto, with a cache of verified tokens |

Together the new crates add 146 s of CPU time to a development build, summed over their compiler runs on a busy machine.

`object_store` 0.13 cannot follow a bucket to its region, delete on a server without `DeleteObjects`, or name a key with `//`. The first two are
handled in the HTTP layer beneath it, so that no caller knows. For the third, a client's endpoint includes the key up to its last `//`.

## Where a table may point

| Rule | Stops | Breaks |
|---|---|---|
| Ignore only `s3.endpoint` | One setting. A region is part of a host's name too, and so is a bucket | Nothing |
| The same scheme as the table | Reads of a node's disk | Little, but an index could be written to anybody's bucket |
| The bucket of the metadata file | That too | Tables and indexes that span buckets, until the operator names them |
| The table's folder | Also one table showing another's rows | Every table with imported files or its own data path |

The default is the bucket, since with one token everybody reads every table anyway. With an access policy it is the folder. The limit comes from the
metadata file that the catalog names, because the `location` inside that file is the writer's to choose. The check lives in the storage, so
that no caller can forget it. Keys in a table's properties still work: they take nothing of ours anywhere.

### A folder is not enough

Whoever creates a table chooses its folder. A table at `s3://lake/people` could add the files of `people/reviews`, and show its rows. And a table that
had been indexed with foreign files before the policy was refused only at the row fetch, so facets and counts still gave the values. Only the last of these
rules was built. The others were judged against the cases that are now in the tests of `storage/scope.rs`.

| Rule | Stops | Fails |
|---|---|---|
| Only `data/` and `metadata/` | A folder around another, with no knowledge of the catalog | Migrated and imported files. An equal folder, and a registered copy |
| The innermost folder wins | The same | A table created at `reviews/data` takes the files of `reviews` |
| Refuse all tables whose folders overlap | Every leak | Anyone can stop another team's table. A table that is renamed and created again shares its folder in PyIceberg's catalog |
| The folder that is named after its table wins | Equal folders too | A table that was renamed to another team loses its files to the next table of its old name. So this decides only between a table and its copy |
| Rank the claims to each file, and ignore tables that the same people may read | Every leak above | Two unrelated tables of different teams in one folder are both refused |

A `data/` folder further down is closed even if no table is known there, so the simplest case depends on no listing. Nodes check all the files of a
version before any query runs on it, and remember the verdict for each file list until the table's confines change.

## Tokens

Keys were fetched again in the background once they were five minutes old, so the first token after an idle spell met keys of any age: one was accepted 305 s
after its key was withdrawn. Now the background fetch starts at half that age, and a caller waits if nothing was tried for the whole of it. `jsonwebtoken` has no
ES512 and cannot even parse its header. It now only checks the other signatures, and one function checks the claims for all algorithms and for cached tokens.

## Services that differ from their specifications

All of these were met in stand-ins that follow the services' sources or reports, and not in the services themselves.

| Fault | Choice | Rejected |
|---|---|---|
| One database fails, so the whole listing did, and nothing was indexed | The listing leaves it out and keeps what was known of it. The survey asks for it again as often as for an indexed namespace | Only leaving it out: a passing fault would hide its tables until the survey came round |
| One table fails Hive's request for a hundred | Say that we know insert-only tables, and halve any request that is still refused | Only the first, which cures one cause |
| Glue throttles 5% of calls, so a listing of 201 databases succeeds once in 30,000 tries | Send throttled calls again, since Glue has done nothing | |
| The reply to `lock` is lost | Each request names itself in `agentInfo`, and `show_locks` finds it | Unlocking all of lakepin's locks, which would take another process's |
| Ceph refuses an ETag in quotes | After a 412, ask for the object's ETag. If it is the expected one, send it bare, and remember a success | Always retrying bare: a store that ignores a malformed header would turn each real conflict into an overwrite |

## Wrong guesses

- **A commit to Hive could prepare its file first, and lock only for the swap.** PyIceberg holds the lock for its whole commit. Against
  one busy writer, `keep` lost eight races in a row and an indexer's commit took 9.9 s. Now the lock is kept after a lost race, so the second try wins.
- **moto could stand in for Glue as it is.** It ignores `VersionId`, so no test of racing commits would mean anything. The tests add that check.
- **A `+` in a query is harmless.** botocore signs it as it stands, and the Rust signer as a space. Signed requests now send `%20`.

## `doctor` makes real commits

A commit with a requirement that must fail would change nothing, and 403 against 409 would tell whether we may commit. But it cannot show that a catalog
silently drops tags, and Hive has no such request. So for a table with no index, `doctor` sets a property and a tag and removes them again.

## Signing in on the page

A cookie would need its own defence against other sites, and can be too small for a token with many groups. A token in the address lands in the
browser's history. So the page keeps the flow's state in its tab, and the node only builds the provider's address and exchanges the code.

## In detail, as of commit 6fa6e016

### One table's files in another

A table's writer can add any file to it, and chooses its folder. Every table is [confined to its own folder](../docs/catalogs.md#where-a-tables-files-may-lie),
and a policy narrows that to the files that are not another table's. Indexers do not index other files, and nodes answer 403 `forbidden` for a snapshot that has any, even
if it was indexed before the policy. A change of the policy applies to tokens and to files at the same moment, and also to requests that have no reply yet. `doctor` names the file and the other table.

Another table's folders are all those that its metadata names: its location, its earlier locations in the metadata log and the snapshots, its `write.data.path`
and its `write.metadata.path`. A folder that is named after it, such as `people/pay` or `people.db/pay`, counts too, since the table may have moved from there.

Two of these count only while the other table's manifests list a file there: a folder that merely bears its name, and a write path into the folder that is named after your table.
Every process reads those manifests, and looks for new ones every 15 s. The folder counts until they have been read, and after a minute in which they could not be.

| A file lies | It belongs to |
|---|---|
| In the `data/` or `metadata/` of one table, or under its write path, even inside another's folder | That table |
| In a `data/` or `metadata/` further down | The table that is or was there, and never the one around it |
| Elsewhere in the folders of two tables, or in one folder that both have | Neither |
| In the folder of a table and of a copy that was registered from it | Neither, since a table that was renamed looks just like a copy of one that has taken its old name |

A table may use the files of another that the policy opens to all its readers, so one team's tables can share a folder. If a backup or another team's table
shuts yours, a rule that lets your readers search that table opens yours again. An `--allow-location` that names a table's
folder, or one inside it, opens those files to every table. One that lies around tables, such as their bucket, opens none of theirs.

### Learning where tables lie

Every process lists the whole catalog before it takes up a table, and again 15 s after each listing has ended. On REST, Glue and Hive that pause is one second for each namespace,
if that is longer. A table that is new or renamed counts from the next listing on. Each listing also loads up to 32 known tables again, to see their new folders, and on REST whether a name has passed to another table.

A listing or a load that fails is repeated, and until then the node keeps what it knew. It answers 503 `catalog_unavailable` if it has never had the answer, or has had
only failures for 45 s. Its log names the table or the namespace. That stops only the tables whose readers may not see that one, so a rule can
set a broken namespace aside by opening it to them.

### Where a table's files may lie

A table's writers choose its properties and every location in its metadata, and lakepin would follow them with its own credentials. So only the
catalog and the operator decide where lakepin goes.

- Of a table's own properties, only S3 keys, `s3.anonymous` and encryption are followed. An endpoint, region, role or profile there is ignored,
  and so is its encryption if the operator or the catalog has set one.
- A commit writes its metadata file only beside the one that the catalog names.
- The table's files must lie in its own folder, in a folder that the catalog vends credentials for, or in one that `--allow-location` names.
  Its own folder is the one whose `metadata/` holds the metadata file that the catalog names. A local file counts as lying where its symbolic links lead.
- Rows are read from its own folder only if that is also the table's `location`. They must lie in its `data/`, unless the folder goes with the table's name:
  it bears that name, as `external/frames` does for `robots.frames`, or it lies directly in the namespace's folder, `robots` or `robots.db`.
- Its index may also lie in the `_lakepin` folder beside it, in the `--index-location`, or in a folder whose name holds the table's UUID. No rows are read from these.
  The last may lie in any `_lakepin` of a bucket that the table uses. Without `--allow-location none` and an [access policy](../docs/access.md), it may lie anywhere in the table's own bucket.
