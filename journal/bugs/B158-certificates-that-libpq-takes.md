# B158: `sslmode=require` refused certificates that libpq takes

**Found by** a model tester.

**How it showed.** With an `sslrootcert`, `require` refused a server's certificate with `CA:TRUE`, which `openssl req -x509 -CA` makes by default, and one of version 1 below an intermediate authority. A pinned certificate that was only for clients passed.

**Cause.** `require` now verifies as libpq does (S15), and `webpki` takes neither kind for a server. The check of a pinned certificate ignored its purposes.

**Fix.** Either kind passes if its dates, purposes and name fit, and the server's chain leads to an authority in `sslrootcert`. Each authority's dates, purposes, key usage, path length and critical extensions are checked. A model tester found the last missing at first. A pinned certificate must be good for servers.

**Cost.** Above these two kinds, an authority with name constraints is refused, since only `webpki` checks those. The docs say so.

**Tests.** `test_a_servers_certificate_that_an_authority_signed_may_be_an_authority`, `test_a_certificate_that_is_only_for_clients_proves_no_server`, and `test_a_certificate_of_version_1_may_lie_below_intermediate_authorities`, which compares eight chains with libpq.
