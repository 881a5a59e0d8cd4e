# L57: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `orphans --delete` without `--force` deletes the index of a hidden table, or of a restored clone.

**What must hold.** Not seeing a table never authorises a deletion.

**Test.** No test is expected to fail for this yet.
