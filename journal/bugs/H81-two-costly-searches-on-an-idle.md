# H81: open

**Found by** a model tester, at bfd5146d.

**How it shows.** Two costly searches on an idle node fail 93% of another client's queries for a minute.

**Test.** No test is expected to fail for this yet.
