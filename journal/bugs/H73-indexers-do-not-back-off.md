# H73: hundreds of indexers overwhelm a slow store (partly open)

**Found by** the run on ten billion rows.

**How it shows.** With 720 to 1,200 builds at once, all reads gathered at the slowest store. They timed out and were sent again, its useful output fell to 7 MB a second, and tasks failed after 15 s.
With 230 to 310 builds, seven ended each second. A slow store of the work folder collapsed likewise, when 243 workers met 2,500 offers.

**Cause.** Each build keeps 128 reads under way, however late they are answered. Only a 429 or a 503 slows an indexer down, and a store that is merely slow sends neither.

**Fix.** A task's reads of data files go through a window, in `pages/src/window.rs`. Each try that times out halves it, and prompt replies widen it again. A read that times out beyond the window is withdrawn and waits for a turn, so it is neither sent again nor failed.
The size is kept for each table, so a new task starts with it. Each task counts only its own reads, so none waits behind another's stalled files.
A limit in the transport was not chosen, since leases, other tables and queries would wait behind one table's stalled files.

Three indexers read five tables of 100 files through a proxy that served 40 reads a second, abandoned ones too. The earlier build piled up reads until the proxy had no file descriptors left.
With a window that began wide open, five tasks still failed in the first burst. So it begins at 16, and none failed. That took 24 s, and 112 s with `HTTP_PROXY`, where reads take the path of the other clouds. Hundreds of indexers were not tried.

**Cost.** A process's first task on a table needs three more round trips to reach 128 reads. After many timeouts a task reads one range at a time, and needs seven round trips to be back at 128.

**Still open.** Reads of index objects, of delete files and of the work folder have no window. Many of them go on only while their task awaits them, so they must not hold turns in this one.

**Tests.** `test_an_indexer_sends_less_to_a_store_that_answers_too_late`, which was an expected failure before, and the unit tests of the window. Its case of delete files is still expected to fail.

A model tester found that the first fix widened slowly wherever a read takes over a second, so that a commit took 70 s instead of 20. What the store's quickest read takes no longer counts as a wait. The same fault could make `test_clean_up_spares_what_a_long_task_has_written` time out. `the_window_doubles_with_each_round_trip_however_distant_the_store_is` shows it.
