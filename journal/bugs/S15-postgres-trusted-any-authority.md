# S15: PostgreSQL's server was verified less than its URI asked

**Found by** a model tester, for whom `sslrootcert=system` failed with "No such file". The rest was found by reading `sqlx` for the cause.

**How it showed.** With `sslrootcert=system` and no `sslmode`, nothing was verified. With `verify-ca` and a private authority, a certificate of any public authority passed, for any name.

**Cause.** `sqlx` takes `system` for a file's name, and adds `sslrootcert` to the system's authorities, where libpq replaces them.

**Fix.** `system` means `verify-full` with the system's authorities. libpq refuses a weaker mode beside it, and we raise that mode instead. `verify-ca` always goes through the relay of B17, whose verifier trusts `sslrootcert` alone if it is given.

**What that left.** `verify-full` also takes a public authority's certificate for the very host. `require` verifies nothing even with `sslrootcert`, where libpq checks the chain. Changing that would refuse the self-signed certificate
of PostgreSQL's manual, which works today, since `webpki` takes no authority's certificate for a server's.

**Faults of the fix**, found by a second model tester. An empty `sslrootcert` file, which an unset secret gives, passed for the mark of `system`, so `verify-ca` again took any public certificate.
The mark is now told by the setting and not by the file's content, and a file with no authority is refused. `test_an_empty_file_of_authorities_trusts_nobody` shows it.

**Cost.** Under `verify-ca`, one more copy of each statement and reply.

**Test.** `test_the_systems_authorities_vouch_only_for_a_name` in `tests/catalogs/test_postgres_tls.py`.

## The rest

**Fix.** With `sslrootcert`, `verify-full` trusts that file alone. `require` becomes `verify-ca` if the file exists, and `~/.postgresql/root.crt` is the default, all as in libpq. [B80](B80-a-pinned-authority-is-refused.md) had stood in the way.
A URI that names a list of revoked certificates is refused, where the list was ignored. `channel_binding` and `~/.postgresql/root.crl` are still ignored, and `prefer` checks nothing, since it falls back to the clear in libpq too.

**Cost.** A URI that libpq would refuse no longer works.

**Tests.** `test_the_authorities_in_the_home_folder_count_as_in_libpq`. `test_the_systems_authorities_vouch_only_for_a_name` asserted the old behaviour of `verify-full`, and now compares both modes with libpq.
