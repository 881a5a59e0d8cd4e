# B124: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Groups within the limits always get 429, and large `mine` requests fail instead of waiting.

**Test.** No test is expected to fail for this yet.
