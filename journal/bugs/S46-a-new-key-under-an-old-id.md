# S46: a new key under an old `kid` was refused for minutes

**Found by** a model tester, at f4522167.

**How it showed.** After a provider had replaced a key under the same `kid`, new tokens got 401 for 152 s, and old ones passed. The old key did stop within the promised five minutes, so the fault was the refusal of good tokens, as in B189.

**Cause.** The keys were not fetched again for a token that named a known one.

**Fix.** They are fetched for every token that no key verifies, still at most once a second. If that fails, a token that names a known key still gets 401.

**Cost.** A token with a known `kid` and a wrong signature waits for that fetch, as one with an unknown `kid` does.

**Test.** `a_new_key_under_an_old_id_passes_at_once` in `crates/lakepin/src/http/access/provider.rs`.
