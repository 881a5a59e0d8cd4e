# W141: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A snapshot silently lacks half its rows, and the proof of coverage and `verify` both pass.

**Test.** No test is expected to fail for this yet.
