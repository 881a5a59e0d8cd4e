# H19: on Google's store, indexing stopped once the state was stored again

**Found by** a model tester, on a stand-in that gives each write a new generation.

**How it showed.** After `state.json` was uploaded again with the same bytes, every write of it failed for good.

**Cause.** A read is conditional on the ETag, which follows the contents, and so never showed the new generation on which a write is conditional.

**Fix.** When Google refuses a write, lakepin looks at the file. If the ETag is still the expected one, it writes once more under the present generation. Contents never repeat, so that undoes nobody's write.

**Twins.** S3, Azure and local files use one token for both. Leases and markers go through the same function.

**Cost.** One more request for each lost race on Google's store.

**Tests.** `a_file_that_google_has_stored_again_can_still_be_replaced` in `crates/lake/tests/lake/other_clouds.rs`.
