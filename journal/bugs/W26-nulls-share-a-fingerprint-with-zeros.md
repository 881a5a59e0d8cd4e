# W26: a list of nulls had the fingerprint of a list of zeros

**Found by** a model tester who tried to break the fix of [W3](W3-rows-share-a-fingerprint.md). No release had it.

**How it showed.** An overwrite that changed a vector from `[null]` to `[0, 0, 0, 0]` was never indexed.

**Cause.** A whole vector is hashed by its bytes, and any other list by its elements' hashes, with 16 zero bytes for a null. Different seeds had kept the two apart. The fix of W3 removed the seeds, on the wrong guess that hashes never look like floats.

**Fix.** The second kind of hash is inverted, so equal bytes give different fingerprints.

**Twins.** No other type is hashed in two ways. In a map, a null value follows its key's hash.

**Cost.** None.

**Test.** `promotion_keeps_fingerprints_and_different_values_differ` in `fingerprint.rs` has both lists.
