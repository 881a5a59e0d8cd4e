# L56: open

**Found by** a model tester, at bfd5146d.

**How it shows.** `drop --purge` also purges an earlier dropped index, and succeeds beside a `keep` that succeeds too.

**What must hold.** A purge takes only the index that it named, and no confirmed name.

**Test.** No test is expected to fail for this yet.
