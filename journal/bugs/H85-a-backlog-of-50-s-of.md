# H85: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A backlog of 50 s of upserts takes 2.4 GiB under `--memory 512MiB`.

**Test.** No test is expected to fail for this yet.
