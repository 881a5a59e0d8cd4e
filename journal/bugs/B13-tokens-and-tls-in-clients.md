# B13: the clients mishandled tokens and TLS

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** Over TLS, a large batch with an expired token failed as unreachable. `search` refused the node's own `--tls-cert`. Python failed on a token with a newline, sent the token in clear to `host:port` despite a `ca_file`, and retried a wrong certificate for a minute.

**Cause.** A node refused and closed with the body unread, which TLS reports as a broken connection. The shell took the certificate only as a root, which the usual rules refuse for most nodes.

**Fix.** A node reads and drops the body before it refuses, which serves every client. The shell also accepts a server that holds the given certificate's key. Python trims its token, takes a `ca_file` to mean HTTPS, and treats an untrusted certificate as final.

**Twins.** A 403 by the policy had the same fault as a 401.

**Cost.** A refused sender can make a node read up to 256 MiB, for up to 30 s. The name and dates of a certificate that was given itself are not checked.

**Tests.** `tests/client/test_tls.py`.
