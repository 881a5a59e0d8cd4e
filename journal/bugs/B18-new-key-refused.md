# B18: a provider's new key got a final 401 for 5 s

**Found by** a model tester.

**How it showed.** A token of a key that was added just after a fetch got "was not issued by".

**Cause.** Within 5 s of a fetch, the old keys decided.

**Fix.** A token that names an unknown key waits for a fetch that began after it came. If that fails, the answer is 503.

**Twins.** While the provider was down, such a token also got 401.

**Cost.** Tokens with unknown keys can cause a fetch each second, in place of each five.

**Tests.** `a_new_key_passes_at_once_and_is_not_called_wrong_while_the_provider_is_down` in `crates/lakepin/src/http/access/provider.rs`.
