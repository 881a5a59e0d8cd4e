# B229: neither client could name itself

**Found by** a model that tried release 0.5.0 as a new user.

**How it showed.** The docs ask clients behind a proxy to send `X-Lakepin-Client`, but neither the command nor Python could. With a shared token, all of a company's engineers then had one share.

**Fix.** `--client NAME` is a shared flag, so `search`, `mine` and `queries` all send it. Python has `client=`. Both default to `LAKEPIN_CLIENT`, and send a name as UTF-8.

**Tests.** `test_both_clients_can_name_themselves` in `tests/client/test_searching.py`.
