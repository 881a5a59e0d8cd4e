# W3: different rows shared a fingerprint

**Found by** two model testers, on release 0.3.0.

**How it showed.** With two columns of like strings of 5 to 8 or of 16 bytes, an upsert hid live rows that no delete named, and after a sorting rewrite a third of the filters
returned other rows. `verify` passed the rewrite, since it compared the same fingerprints.

**Cause.** A fingerprint was the sum of each column's XXH3-128, seeded with the field id. For short inputs XXH3 only XORs the seed into the input, so `A-01-1` in field 1 had all 128 bits of `B-01-2` in field 2.

**Fix.** A value is hashed without a seed, and that hash is hashed again beside the field id. The keys of equality deletes use the same function, so the *reading* that names a kind of key is now taken from
other bytes: a stored run of old hashes would otherwise have missed every delete. Task names hold the format, so no old outcome is taken up. A segment records whether its fingerprints are new, and only such segments
merge, since a merge follows moving rows by their fingerprints. [W5](W5-upgrade-keeps-wrong-rows.md) repairs stored indexes, and [W21](W21-untrue-reports-of-health.md) gives `verify` checks of its own.

**Twins.** The other seeded hashes were the kind of key, which no longer has a seed, and the digest in `verify`, which is gone. File, manifest and task digests hash one unseeded encoding. Collisions need no attacker to be
ruled out for ordinary data, but XXH3 is not cryptographic: a writer who wants two of their own rows to collide can still find a pair.

**Cost.** One more short hash for each value. Format 4. A table with equality deletes reads its key column once more after the upgrade.

**Tests.** `like_values_in_neighbouring_columns_never_collide` in `fingerprint.rs`, and the first two tests of `tests/changes/test_lookalikes.py`.
