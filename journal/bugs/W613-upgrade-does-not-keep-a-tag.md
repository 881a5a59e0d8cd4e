# W613: upgrade does not keep a tag

**Found by** a model tester, in release 0.6.0.

**How it showed.** The upgrade does not keep an engine's tag that is being served. Run `lakepin keep` for it.

It is open.
