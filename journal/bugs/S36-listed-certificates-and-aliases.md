# S36: a listed certificate passed for any host, and a bucket's alias passed the policy

**Found by** a model tester.

**How it showed.** `--tls-cert` took an expired certificate of another host. A table that named another's folder through an access point's alias was served.

**Cause.** A listed certificate was only compared. Buckets were told apart by their names.

**Fix.** One function checks the dates and the name of a pinned certificate, for the shell and for PostgreSQL. S3 reserves the endings of its aliases, and such a bucket counts as any bucket, whichever of the two tables uses it.
A second name that another store or a gateway gives a bucket cannot be told from here, as `docs/access.md` says.

**Cost.** A node's certificate must name the host in `--url`. A table behind an alias overlaps with those at the same path in every bucket.

**Tests.** `test_a_listed_certificate_passes_for_no_other_host`, `test_an_alias_of_a_bucket_opens_no_file_of_another_team` and `no_alias_of_a_bucket_hides_a_neighbour`.
