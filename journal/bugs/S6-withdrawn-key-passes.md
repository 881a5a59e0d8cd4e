# S6: a withdrawn key passed after five minutes

**Found by** a model tester, and by reading the docs for the case of a provider that is down.

**How it showed.** After one 503 from the provider, a withdrawn key passed for up to five more minutes. While the provider was down it passed without limit.

**Cause.** The keys' life was counted from the last try, and tries were made only when tokens came.

**Fix.** One task fetches the keys every 2.5 minutes, and 5 s after a failure, whether or not tokens come. Keys older than five minutes serve only just after a failed fetch, which then means
minutes of failures, and never beyond an hour.

**Twins.** H21 and B18 had the same cause, a fetch that belonged to a request.

**Cost.** An idle node asks the provider 48 times an hour. An outage of the provider of over an hour now stops its tokens.

**Tests.** `a_failed_fetch_does_not_prolong_a_withdrawn_key` and its neighbours in `crates/lakepin/src/http/access/provider.rs`.
The tester's script was run with its 503 armed at 145 s and not at 160 s, so that it meets the fetch at 150 s.
