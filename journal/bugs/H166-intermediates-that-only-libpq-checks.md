# H166: some fit chains of a PostgreSQL server are refused (open)

**Found by** a model tester, at e6ca2715.

**How it shows.** With the intermediate and its root in `sslrootcert`, three chains that libpq takes are refused: a P-521 root, a P-384 root that signs with SHA-512, and an intermediate with a critical policy.

**Cause.** Since the fix of S45, only a root ends a chain. So the intermediate is checked too, by a library that knows none of those. That fix stays, since accepting an expired root was worse.

**Fix.** One was begun, and was not finished.

**Test.** `test_an_intermediate_beside_its_root_may_use_what_only_libpq_knows` is expected to fail.
