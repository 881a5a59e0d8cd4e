# L615: consent survives an unsafe library

**Found by** a model tester, in release 0.6.0.

**How it showed.** The consent to commits survives a snapshot that shows an unsafe Java library, unless the engine is Trino.

It is open.
