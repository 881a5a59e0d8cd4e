# B17: a version 1 certificate, and `doctor` after a lost reply

**Found by** a model tester.

**`doctor` faulted a good store.** The reply to its first conditional write was lost, the repeat was refused, and that passed for a store that refuses every condition. It now reads the file back after each refusal.
The state file's writes already did so. `tests/catalogs/test_doctor.py` shows it. It costs two small reads.

**PostgreSQL with an X.509 version 1 certificate is unreachable over TLS. That is still open.** Even where it verifies no certificate, rustls parses it to check the handshake, and it takes only version 3.
`sqlx` accepts no verifier of ours, and its other TLS library would make the binary depend on OpenSSL. That library could be linked in, but it takes a client's key only as PKCS #8, which would break catalogs that work today. The error now gives the remedy. The test that is marked for B17 in `tests/catalogs/test_addresses.py` shows it.
