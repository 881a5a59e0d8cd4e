# H631: commits off gives 404

**Found by** a model tester, in release 0.6.0.

**How it showed.** Nodes with a login of their own answered 404 after `index commits off` ahead of the upgrade, and after a restore to the other side of a choice about commits.

**Cause.** The registry said that the table was stamped, and it was not. An address that is not bound then found no index.

**Fix.** [A missing stamp does not count against the table with the index's name](../decisions.md). For the nodes of earlier releases, `off` first writes in their format that the stamp goes.

**What is left.** After such a restore, a rename needs `bind`. So does another login, if the registry has indexes of two catalogs or is found only through a pointer.

**Tests.** One each in `tests/changes/test_restored_indexes.py` and `tests/formats/test_upgrade_to_format_8.py`.
