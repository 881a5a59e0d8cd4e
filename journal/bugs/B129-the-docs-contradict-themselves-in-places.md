# B129: open

**Found by** a model tester, at bfd5146d.

**How it shows.** The docs contradict themselves in places, and lack some warnings and upgrade steps. Expiry must spare every snapshot that was the head in the last five minutes, and not only those committed in that time.

**Test.** No test is expected to fail for this yet.
