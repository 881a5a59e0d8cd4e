# B80: a pinned server certificate with `CA:TRUE` is refused

**What users can still meet.** Under `verify-ca` and `verify-full`, a PostgreSQL server's own certificate is refused if it has `CA:TRUE`, even if `sslrootcert` holds it. `openssl req -x509` makes such ones by default. Add `-addext basicConstraints=CA:FALSE`.

**Found by** a model tester. It is open.

**How it showed.** A PostgreSQL server showed a self-signed certificate with `CA:TRUE`, and `sslrootcert` held it. libpq connects, and lakepin refuses.

**Cause.** `webpki` takes no authority's certificate for a server's own.

**Fix.** None was tried. It needs checks of our own for that certificate's dates, purpose and names, and there was no time to test those before the release.

**Test.** `test_a_servers_own_certificate_can_be_pinned_although_it_is_an_authority` in `tests/catalogs/test_postgres_tls.py` is expected to fail.
