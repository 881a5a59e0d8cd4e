# H21: a hung identity provider locked out short deadlines

**Found by** a model tester.

**How it showed.** On a node that had been idle, every request with less than 5 s of patience failed for as long as the provider hung.

**Cause.** The request itself fetched the keys. When its client left, the try was dropped and the next request began again.

**Fix.** The task of S6 fetches them, and a request waits only if the node has no keys or was paused.

**Twins.** The sign-in routes read the same state.

**Cost.** See S6.

**Tests.** `keys_serve_without_a_wait_while_the_provider_is_down_but_only_for_an_hour` in `crates/lakepin/src/http/access/provider.rs`.
