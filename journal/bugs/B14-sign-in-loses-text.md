# B14: signing in again lost unsent text

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** The trip to the identity provider erased text that was not searched yet. If the provider was silent when the dialog opened, its button never came.

**Cause.** Only the address was remembered, and the page asked for the provider once.

**Fix.** Unsent texts are remembered with the address. The page names the cause and asks again while the dialog is open.

**Twins.** None were found.

**Cost.** None.

**Tests.** The last in `tests/web/test_staying_true.py`.
