# L31: indexers that returned to their old address undid an alter

**Found by** the author of the fix of L27.

**How it showed.** The catalog takes no commits. The indexers move to a second address, an alter is confirmed there, and they return before any write. The old definition is back.

**Cause.** With no mark and no write, the table is the same at both addresses, as a fresh clone's would be. Keeping the alter would let any such clone alter the original's index.

**Fix.** An index has one definition, in [the registry](../registry.md#the-five-rules), at every address. A new address must be bound before it may alter, which keeps a clone out.

**Test.** `test_an_alter_holds_at_every_address_although_the_table_never_changes`.
