# L58: an index in a folder of its own was lost with its stamp

**Found by** a model tester, at bfd5146d.

**How it showed.** After a drop, a replace or a restore, a process without the same `--index-location` found no index. On a clone, the `bind` that should undo the drop took production's. An `--index-location` that ended in `_lakepin` was ignored.

**Cause.** Only the stamp led to such a folder. `bind` went by the name alone, which a clone shares. `create` told from the folder's name whether the flag was given.

**Fix.** `create`, `bind` and `drop` leave a pointer in the usual folder, and every process also looks there. `bind` prefers the indexes of its own address. `create` goes by the flag itself.

**Cost.** One small file in `_lakepin`, if that may be written, and one more read where a process has the flag. An index that was created earlier gets its pointer at its next `bind` or `drop`.

Vended credentials seldom reach the usual folder, so a process with the flag leaves that alone for such a table. All processes then need the flag, as the docs say.

**Tests.** `tests/changes/test_index_locations.py`.
