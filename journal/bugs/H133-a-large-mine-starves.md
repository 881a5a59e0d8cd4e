# H133: A large `mine` starves (open)

**Found by** a model tester, at 163d7f14. H131's fix caused it.

**How it shows.** Beside 16 steady requests of another client, a `mine` that takes 1 s got nothing in 75 s.

**Cause.** `Peaks::await_turn` keeps no order, so smaller waiters take each piece that is freed.

**Next step.** No fix was tried yet. Let a client that holds a turn take no other while one that holds none waits. H131's fix stays, since there a few long requests failed another client's small one.

**Test.** None yet.
