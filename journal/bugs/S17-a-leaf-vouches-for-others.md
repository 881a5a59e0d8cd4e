# S17: a leaf in `sslrootcert` vouched for other certificates

**Found by** a model tester, as a lead from B17, and then shown against libpq on the same server.

**How it showed.** `sslrootcert` held a certificate with `CA:FALSE`, and the server showed another that this one's key had signed. libpq refused it. lakepin took it under `verify-full`,
and also under `verify-ca` if the leaf was self-signed. So whoever had the key of one pinned server could pose as any other.

**Cause.** `webpki` takes every root for an authority. Under `verify-full`, `sqlx` gave it the whole file. Our relay left out only the leaves that another had signed, so that a server's own could be pinned.

**Fix.** Both modes that verify go through the relay. It chooses the roots at the handshake: the authorities, and a leaf only if it is the very certificate that the server shows.
Under `verify-full` it trusts the system's authorities beside `sslrootcert`, as the documents say and as `sqlx` did.

**What differs from libpq.** A self-signed certificate without basic constraints still counts as an authority, since old roots have none.
`search --tls-cert` also gives its file to `webpki`, but there the holder of a listed key passes for any name anyway.

**Cost.** Under `verify-full`, each statement and reply is copied once more.

**Tests.** `test_a_leaf_among_the_authorities_vouches_for_nobody` and `test_a_self_signed_leaf_vouches_only_for_itself` in `tests/catalogs/test_postgres_tls.py` compare with libpq.

A model tester found that the relay ignored `sslcert` without `sslkey`, and the reverse, which `sqlx` had refused under `verify-full`. It now refuses them too (`test_a_clients_certificate_or_key_alone_is_refused`).
