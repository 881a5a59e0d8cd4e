# L55: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `index create --index-location` under another PostgreSQL login replaces production's index. `alter` there removes columns, and names that are kept there are never reported lost.

**What must hold.** A second login harms no index.

**Test.** No test is expected to fail for this yet.
