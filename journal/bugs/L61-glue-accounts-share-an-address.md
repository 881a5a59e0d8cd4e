# L61: glue accounts share an address (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** With `glue://`, two AWS accounts count as one address. If they share an index location, `orphans --delete` in one can delete the other's index.

**Cause.** The address holds the region, the endpoint and `glue.id`, but not the account that the credentials choose. Glue's replies carry `CatalogId`. It also takes indexers that are stopped for 45 s.

**Test.** It has none yet.
