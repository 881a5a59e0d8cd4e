# B17: a version 1 certificate, and `doctor` after a lost reply

**Found by** a model tester.

**`doctor` faulted a good store.** The reply to its first conditional write was lost, the repeat was refused, and that passed for a store that refuses every condition. It now reads the file back after each refusal.
The state file's writes already did so. `tests/catalogs/test_doctor.py` shows it. It costs two small reads.

**PostgreSQL with an X.509 version 1 certificate was unreachable over TLS.** Even where it verifies no certificate, rustls parses it to check the handshake, and it takes only version 3.
The twin is a client's certificate of version 1, which rustls parses to compare it with the key.

**Fix.** `sqlx` accepts neither a verifier nor a stream of ours. So after that one error, and only then, a pool connects to an abstract Unix socket that serves only its own process, and lakepin does the TLS behind it.
Catalogs that worked before take the same path as before. Under `verify-ca` and `verify-full`, version 3 still goes to `webpki`. Version 1 must be within its dates, and signed by a certificate in `sslrootcert`
that is within its own and has no name constraints. Under `verify-full` its common name must be the host's, as in libpq. The system's authorities vouch for none.

**Not taken.** `sqlx` with OpenSSL takes a client's key only as PKCS #8 and reads only the first certificate of `sslrootcert`, which would break catalogs that work today. `webpki` builds no chain for version 1, and we did not want to write that, so
an intermediate authority must be in `sslrootcert`. `x509-parser` would add ten crates to read six fields, which `der` reads in a few lines.

**Cost.** One failed handshake for each pool, and one more copy of each statement and reply. `tests/catalogs/test_postgres_tls.py` shows the fix and the refusals.

**Faults of the fix**, found by a second model tester, each with a test in that file.

- A version 1 certificate passed if a mere leaf in `sslrootcert` had signed it. Its signer must now be an authority by its basic constraints, or a root that has none.
  The twin is version 3, since `webpki` takes any root for an authority. The relay now leaves out leaves that another has signed. A self-signed leaf stays, so that a server's own can be pinned,
  and could still vouch for version 3. So could any leaf under `verify-full`, until [S17](S17-a-leaf-vouches-for-others.md) was fixed.
- The relay hid why the server refused our certificate, since in TLS 1.3 that alert follows the handshake. An error in place of the server's first byte is now passed on. Later ones are not, since they could land within a message.
