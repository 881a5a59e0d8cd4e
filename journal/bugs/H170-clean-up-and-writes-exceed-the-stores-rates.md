# H170: clean-up and the state's writes exceeded the stores' rates

**Found by** a model, by reading. None of it was seen on a real store.

| Fault | Fix |
|---|---|
| Clean-up sent up to 16,000 deletions at once. By Hadoop's documentation, which the study cites, S3 counts each key against 3,500 writes a second. That can starve heartbeats | `Storage::delete_in` sends two batches of 250 at a time, and at most 2,000 keys a second. So does a purge, which had sent 20,000 at once |
| S3 reports a throttled key inside a successful reply. One such key failed the round, which began again after a second | Failed keys are sent again three times, after growing pauses. One that stays keeps no other from being deleted. A failed round is followed by a growing pause |
| Publications use up Google's one write a second to an object, and upkeep and clean-up wrote `state.json` besides | `Storage::replace` spaces a process's writes to each of Google's objects, so it covers the registry too |
| A process had one throttled share for all buckets, so a healthy bucket weakened the back-off from a throttled one | Each bucket has its own pace |

The rate is the folder's, so it gains nothing to spread a clean-up over the indexers. That kind of task is deleted. A million objects now take about eight minutes.

**Tests.** The three that name H170 in `crates/lake/tests/lake`.
