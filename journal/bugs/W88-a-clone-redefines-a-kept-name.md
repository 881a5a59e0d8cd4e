# W88: a clone gave a kept name another definition

**Found by** [the model of identity](../checking-the-registry.md), before any release had it.

**How it showed.** After an alter and a `keep`, lakepin's storage was restored to before both. A `keep` of the same name in an older clone then gave the real table's tag the old definition.

**Cause.** The registry's notes went before those of the table's record, even where the record proved that the registry had lost a decision.

**Fix.** A record with a higher revision wins where the two give a tag different definitions.

**Tests.** In `crates/version/tests/protocol`: `a_clone_gives_a_kept_name_no_other_definition_after_a_restore_of_the_registry`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
