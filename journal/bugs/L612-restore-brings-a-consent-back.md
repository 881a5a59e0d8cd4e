# L612: restore brings a consent back

**Found by** a model tester, in release 0.6.0.

**How it showed.** A backup held an `on` that had been cut short, or that waited for an upgrade. After an `off` and a restore, the next indexer stamped the table and went on committing. After an `off` that found no stamp, `bind` and `keep` could commit too.

**Cause.** [L109](L109-a-restore-brings-the-consent-back.md) let a missing stamp count only once the registry had seen the stamp.

**Fix.** It always counts. Only `on` and `create --commits` stamp a table without one, so that is never left to an indexer or to the upgrade.

**The limit.** Restoring the catalog too brings the stamp back, and then nothing is left of the `off`. The manual says so.

**Cost.** If either command fails, commits begin only once it is repeated. The protocol's simulation therefore owes no tag before the first stamp, and its operator repeats `on`.

**Tests.** One each in `tests/changes/test_restored_indexes.py` and `tests/formats/test_upgrade_to_format_8.py`, and `restore_histories.rs`.
