# S45: chains that libpq refuses vouched for a PostgreSQL server

**Found by** a model tester of the fix of S44, at f4522167.

**How it showed.** `verify-full` took an expired root, or too long a path, if `sslrootcert` also held the intermediate. It took an intermediate without its root, an authority whose key may not sign certificates, and a root that was only for clients or had an unknown critical extension.

**Cause.** Every certificate of the file ended a chain. Roots got fewer checks than the authorities above a certificate of version 1, and `webpki` ignores the uses of keys.

**Fix.** Only a certificate that is its own issuer ends a chain. The file's others count as if the server had sent them. One function, `may_vouch`, checks roots for both kinds of certificate, and no certificate whose key may not sign is an intermediate. Critical extensions that libpq knows and ignores, such as policies, are ignored in a root.

**Cost.** A file without the root is refused, as in libpq. An intermediate in the file must now pass `webpki`, which knows fewer algorithms and critical extensions than OpenSSL.

**Test.** `test_only_a_fit_root_ends_a_chain` compares thirteen chains with libpq, and fails without the fix.
