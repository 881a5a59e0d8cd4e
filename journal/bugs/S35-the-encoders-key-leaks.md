# S35: the encoder's key reached a proxy or a client

**Found by** a model tester, at bfd5146d.

**How it showed.** With `http_proxy` set, the proxy got the key. An encoder that repeated the key in a 400 gave it to the client.

**Cause.** The HTTP client followed the proxy variables, and a refusal was quoted unread.

**Fix.** Only HTTPS, which a proxy cannot read, may use one. A reply that holds six bytes in a row of the key, or of the address's password, is withheld.

**Cost.** An encoder on plain HTTP must be reachable directly. Catalogs and stores on plain HTTP still follow the variables.

**Tests.** `test_a_proxy_gets_neither_the_key_nor_the_prompt` and `test_a_refused_prompt_is_a_bad_request_that_never_shows_the_key` in `tests/test_prompts.py`.
