# L58: open

**Found by** a model tester, at bfd5146d.

**How it shows.** With `--index-location`, `bind` cannot undo a drop, and on a clone it takes production's index. A restore or a replace loses such an index, and some locations are ignored.

**What must hold.** An index in its own folder is as safe as any.

**Test.** No test is expected to fail for this yet.
