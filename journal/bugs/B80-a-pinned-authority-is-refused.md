# B80: a pinned server certificate with `CA:TRUE` was refused

**Found by** a model tester.

**How it showed.** A PostgreSQL server showed a self-signed certificate with `CA:TRUE`, as `openssl req -x509` makes them, and `sslrootcert` held it. libpq connected, and lakepin refused.

**Cause.** `webpki` takes no authority's certificate for a server's own.

**Fix.** A self-signed certificate that is itself in `sslrootcert` has only its dates and its name checked. If it lists no names, its common name counts, as in libpq.

**Cost.** None.

**Tests.** `test_a_servers_own_certificate_can_be_pinned_although_it_is_an_authority` in `tests/catalogs/test_postgres_tls.py`.
