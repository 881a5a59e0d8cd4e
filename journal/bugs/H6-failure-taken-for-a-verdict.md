# H6: a failed look hid or dropped tables and files

**Found by** two model testers.

**How it showed.** One 503 at an indexer's start hid a table for over 14 minutes. A Glue database of 20,000 tables kept anything from being indexed. A gateway's plain 404 gave queries
an untrue `not_found`, and from the store's gateway it gave cursors an untrue 410.

**Cause.** A table counted as visited before its load. The first listing had to end within 30 s as a whole. Any 404 meant that a table or a file was gone.

**Fix.** Each listing and load is a task of its own, with a time limit only for each request. A failed one changes nothing, and is repeated after pauses that double from 0.5 s to 8 s,
or a tenth of the time that it has failed. After a refusal they go on doubling, since a catalog may hold thousands of tables that we may not read.

A REST table is absent only by Iceberg's typed error, or if a listing lacks it too, which serves the catalogs that name no type. A file is absent only if the 404 holds a store's error.
A reply to `HEAD` holds none, so a read confirms it.

**Twins.** A plain 400, 403 or 404 for a listing emptied its namespace. One 403 for a marker made the indexer forget the marker. One failed load after a marker's hint lost the hint. `index status` left out a table that was slow to load.

**Cost.** Finding that an object is absent takes two requests in place of one. A store whose 404 holds no error of S3's, Google's or Azure's form now looks down.

**Tests.** In `crates/lake/tests/lake/rest.rs`: `only_the_catalogs_own_word_makes_a_table_absent`, `one_failed_look_at_the_start_is_repeated_without_the_survey` and the two after it.
In `storage.rs`: `only_the_stores_own_404_makes_a_file_absent`. The stand-ins for S3 in those files now give `NoSuchKey`, as S3 does.
