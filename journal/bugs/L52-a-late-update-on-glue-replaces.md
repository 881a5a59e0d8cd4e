# L52: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A late update on Glue replaces a table that was created again, whose rows are then gone.

**What must hold.** No delay of ours undoes a writer's commit.

**Test.** No test is expected to fail for this yet.
