# S44: an expired root vouched for a PostgreSQL server

**Found by** a model tester of the fix of B158. Earlier commits have it too.

**How it showed.** `verify-full` took a chain whose root had expired, and one that was longer than the root allows. libpq refuses both.

**Cause.** `webpki` takes only the name and the key of a root.

**Fix.** It is given only the roots whose dates and path length fit. It costs nothing.

**Test.** `test_a_root_must_itself_be_fit_for_the_chain`, which fails without the fix.

The first fix counted the certificates that the server sent, and not those on the path, as a model tester found. Two cases of `test_only_the_certificates_on_the_path_count_against_a_roots_limit` fail with that first fix.
