# W112: an old removal at an unbound address spoils a later `keep`

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** A node has an unbound address, at which a name is released, or kept again, while no indexer runs. The metadata log forgets that, and the same snapshot is then kept under that name at the bound address. Across an alter, that node refuses the kept name with `not_found` or `index_behind`. The message of the first advises another `keep`, which would replace the tag's definition.

**Cause.** `put_note` forgets only the removal that decides at its own address, and the open ones of its own catalog. The other address's removal outlives the note that it was about, and there it puts the new note in doubt or replaces it with an outdated successor. Where that version still exists, the node answers with the successor's definition, as one random history showed twice.

**Fix.** The mark of a kept tag decides alone, at every address. Successors are gone. See [definitions](../definitions.md).

**Tests.** `test_what_an_unbound_address_did_to_a_name_does_not_spoil_a_later_keep`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
