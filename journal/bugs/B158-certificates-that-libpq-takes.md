# B158: `sslmode=require` refuses certificates that libpq takes

**Found by** a model tester. Partly fixed.

**How it showed.** With an `sslrootcert`, `require` refused a server's certificate with `CA:TRUE`, which `openssl req -x509 -CA` makes by default, and one of version 1 below an intermediate authority. A pinned certificate that was only for clients passed.

**Cause.** `require` now verifies as libpq does (S15), and `webpki` takes neither kind for a server. The check of a pinned certificate ignored its purposes.

**Fix.** A server's certificate that is an authority passes if one in `sslrootcert` has signed it, and its dates, purposes and name fit. A pinned one must be good for servers.

**What remains.** No chain is built for either kind, so `sslrootcert` must hold the intermediate authority too.

**Tests.** `test_a_servers_certificate_that_an_authority_signed_may_be_an_authority` and `test_a_certificate_that_is_only_for_clients_proves_no_server`. `test_a_certificate_of_version_1_may_lie_below_an_intermediate_authority` is expected to fail.
