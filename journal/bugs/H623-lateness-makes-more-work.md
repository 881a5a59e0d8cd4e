# H623: lateness makes more work

**Found by** a model tester, in release 0.6.0.

**How it showed.** In an overload, `allow_partial` multiplies a query's calls, and a late directory its reads.

It is open.
