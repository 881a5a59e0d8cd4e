# S36: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `--tls-cert` takes an expired certificate of another host. A bucket's alias passes the policy.

**What must hold.** Names and dates are checked, and the policy fails closed.

**Test.** No test is expected to fail for this yet.
