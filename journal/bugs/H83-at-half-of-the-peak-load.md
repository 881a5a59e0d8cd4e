# H83: open

**Found by** a model tester, at bfd5146d.

**How it shows.** At half of the peak load, a lost zone or a rollout can get many queries refused, also after it has ended.

**Test.** No test is expected to fail for this yet.
