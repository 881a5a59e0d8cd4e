# H73: hundreds of indexers overwhelm a slow store

**Found by** the run on ten billion rows.

**How it shows.** With 720 to 1,200 builds at once, all reads gathered at the slowest store. They timed out and were sent again, its useful output fell to 7 MB a second, and tasks failed after 15 s.
With 230 to 310 builds, seven ended each second. A slow store of the work folder collapsed likewise, when 243 workers met 2,500 offers.

**Cause.** Each build keeps 128 reads under way, however late they are answered. Only a 429 or a 503 slows an indexer down, and a store that is merely slow sends neither.

**Next step.** Let a timeout shrink the number of reads that a process has under way, as a throttle does. No fix was tried yet.
By reading, a limit in `jobs/scan.rs` is not enough, since the reads that are under way are sent again below it for 15 s. It belongs in `ReplyPace::hedged`.
But one `ReplyPace` serves all stores of a process, so it must first be kept by server, or one store that hangs would slow the others' tables.

**Test.** `test_an_indexer_sends_less_to_a_store_that_answers_too_late` is expected to fail.
