# L5: a kept tag aged out

**Found by** two model testers, at release 0.3.0.

**How it showed.** After `lakepin keep`, the table got `history.expire.max-ref-age-ms`. Spark's next expiry removed the tag, its snapshot and its data files.

**Cause.** `keep` gave the tag an age of its own only if the table had that property already. A tag without one takes the table's default at the time of expiry.

**Fix.** A kept tag always has an endless age. The tags of earlier releases cannot be told from an engine's, since neither has an age, and nothing recorded who set them.
So the commit that first records an index in format 4 gives every tag without an age an endless one. The record's format is the only marker, which makes the step atomic and lets it happen once.

**Twins.** The indexers' own tags always had an age. `search --keep` calls the same function. A tester of the fix found that a tag which had outlived a dropped index could not be kept again, which it now can.

**Cost.** An engine's tag that had no age at the upgrade no longer follows the table's default. That keeps files longer, and loses none. Where indexers make no commits, the user must run `keep` again, as the changelog says.

**Test.** `test_no_kept_tag_takes_on_a_later_maximum_age_of_the_table` in `tests/formats/test_kept_snapshots.py`.
