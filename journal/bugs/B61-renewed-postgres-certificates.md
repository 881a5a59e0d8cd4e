# B61: renewed PostgreSQL certificates were never read

**Found by** a model tester. It worked in 0.3.0, and broke before 0.4.0 was released.

**How it showed.** The client's certificate was renewed on disk, or the server moved to an authority that had been added to `sslrootcert`. Running processes never connected again, and queries got `catalog_unavailable`.

**Cause.** 0.3.0 went through the `Any` driver of `sqlx`, which parses the URL for each connection. Now one set of options lasts as long as its pool, and `sqlx` keeps its TLS connector in them. The relay of B17 read the files once too.

**Fix.** The relay reads them for each connection. For `sqlx`, the pool's `sslmode` is set again before each use, which drops its connector. A lock keeps that from undoing the start of a relay.
Reading them only after a failure would have failed a statement at each renewal, and kept trusting an authority that was removed.

**Cost.** Each new connection reads the files, as in 0.3.0, and each statement copies the options.

**Test.** `test_renewed_certificates_are_read_without_a_restart` in `tests/catalogs/test_postgres_tls.py`.
