# L31: indexers that return to their old address undo an alter

**Found by** the author of the fix of L27. **It is open.**

**How it shows.** The catalog takes no commits. The indexers move to a second address, an alter is confirmed there, and they return before any write. The old definition is back.

**Cause.** With no mark and no write, the table is the same at both addresses, as a fresh clone's would be. Keeping the alter would let any such clone alter the original's index.

**Test.** `an_alter_outlives_indexers_that_go_back_before_any_write`, which is expected to fail.
