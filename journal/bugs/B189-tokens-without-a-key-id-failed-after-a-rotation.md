# B189: tokens without `kid` were refused after a rotation

**Found by** a model tester, at e6a7a131.

**How it showed.** They got 401 for 152 s after the provider had replaced its only key.

**Cause.** The keys were fetched again only for a token that named an unknown one.

**Fix.** They are also fetched for one that names none and that no key verifies. Such a token, if forged, now waits for that fetch, as one with an unknown key does.

**Test.** `a_token_that_names_no_key_passes_at_once_after_a_rotation`. It fails without the fix.
