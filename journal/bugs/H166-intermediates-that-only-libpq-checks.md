# H166: some fit chains of a PostgreSQL server were refused

**Found by** a model tester, at e6ca2715.

**How it showed.** With the intermediate and its root in `sslrootcert`, three chains that libpq takes were refused: a P-521 root, a P-384 root that signs with SHA-512, and an intermediate with a critical policy.

**Cause.** Since the fix of S45, only a root ends a chain. So the intermediate is checked too, by a library that knows none of those.

**Fix.** Signatures on certificates may also be by P-521, or with SHA-512. The crates for that were in the program already. A chain with a critical policy is followed to a root of `sslrootcert` by the check that version 1 gets, which ignores policies as libpq does.

**What is left.** The server's own key cannot be of P-521, and no chain may have both a critical policy and name constraints.

**Cost.** None.

**Test.** `test_an_intermediate_beside_its_root_may_use_what_only_libpq_knows`, which also has each chain refused under another root.
