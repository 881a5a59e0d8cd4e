# B753: signing in on the web page had two dead ends

**Found by** a model tester, in release 0.6.0.

**How it showed.** An account that no rule allows was told to create an index, and could not sign in as another. Back to the provider's page and a second login lost the search, and left an unused code in the address and in copied links.

**Cause.** A node lists only the tables that a token may search, and the page took a missing one for an absent one. It also forgot a sign-in at its first return, and cleaned the address only for one that it knew.

**Fix.** With a token, the error names the policy and offers another account, for which the provider gets `prompt=login`. The tab keeps its last sign-in, so a second return completes too. The provider's reply always leaves the address.

**Test.** `test_signing_in_has_no_dead_ends` in `tests/test_access.py`, with a mock provider.
