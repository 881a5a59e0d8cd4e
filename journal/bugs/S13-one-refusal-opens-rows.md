# S13: one refusal at a process's start opened another team's rows

**Found by** reading the code after [S2](S2-failed-look-opens-rows.md), and shown on a stand-in for a REST catalog.

**How it showed.** Under an access policy, one typed 403 or one missing metadata file left a table's folder open to its neighbours until the look was repeated, some seconds later.

**Cause.** Those replies count as answers, since most large catalogs give them for some tables for good. But one may be a mistake, or a writer may just have deleted the file that the catalog named.

**Fix.** Under a policy, the first refusal of a listing or a load is asked again at once, and counts only if it repeats. A refusal that lasts is still an answer, for the reason that S2 gives.

**Cost.** One more request for each table or namespace that is closed to lakepin.

**Test.** `one_refusal_at_the_start_opens_no_other_table` in `crates/lake/tests/lake/rest.rs`.
