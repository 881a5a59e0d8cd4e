# Checking the registry

**Part of the code that this entry describes has been deleted.** [The consent](commits-by-consent.md) replaced `--allow-commits`.

## The problem

[The registry's rules](registry.md) had been checked only as a prototype in Python, with atomic commands. Nothing showed that the Rust code kept the same promises, or what happens when a command dies halfway.

## The model

`crates/version/tests/identity` has the prototype's events and its 13 promises, but calls the product's `look_up` and changes a real `Registry`. The order in which each command calls those is the test's own.

| Events in a history | Steps checked | Cost |
|---|---|---|
| 5 | 1.2 million | 4 s on four threads |
| 6, the default | 16,198,602 | 143 s of CPU and 1.3 GB, optimised and with the mutants |

The prototype's mutants were switches in its rules. In the product those would be nine branches that only tests take, and a copy of the rules in the test would check nothing.
So a mutant falsifies what `look_up` sees or says. Each of the nine breaks the promise that is named for it, within five events.

The port was expected to pass at once. It failed three times, each time on the promise that a clone elsewhere changes nothing, and where the product differed from the prototype.

| History | Outcome |
|---|---|
| After a drop, a clone and the real catalog each declare an index. The clone's indexer takes the bound name from the real one's | Fixed. An index takes a name only from those that share an address with it, or where one has no stamp |
| The registry is restored to before an alter and a `keep`, and an older clone keeps the same name | Fixed as [W88](bugs/W88-a-clone-redefines-a-kept-name.md) |
| After a drop, a clone declares an index and the real catalog binds it. The registry and the index's folder are lost, and the clone alters it | Not fixed, and the promise now leaves it out. Nothing that the clone can read shows the `bind`. The prototype refused the clone's `create`, but so it also would that of a catalog that has moved since its drop |

## The simulation of commands

`crates/version/tests/protocol/simulation/commands.rs` runs the real commands beside a planner and its clean-up, on six kinds of catalog and consent. Leases lapse by the virtual clock, because the store in memory gives each file the age that it has on that clock.
The indexer is a stand-in that renews its lease, so the contest for the lease is not simulated.

| Find | Seeds | Outcome |
|---|---|---|
| One failed request of the planner, or a pause of the command, passed for the planner's silence, and let a clone at the same address alter or drop | Among the first 60 | Fixed. The command asks five times, for a second each |
| Where commits need consent, such a clone renames its table. It may then commit no proof, so its alter or drop holds | 26 of 240 | Left, as where nothing may commit: one command undoes either. The consent has to be given again |
| Such a clone purged a live index | 5 of 900 | Fixed as [L42](bugs/L42-a-clone-purges-unopposed.md) |

The older tests found two more. A paused drop took the index that was declared meanwhile, and seeds beyond the default ones showed [B86](bugs/B86-versions-of-a-dropped-index.md).

## The long runs

Each ran once, after the fixes.

| Test | Size | Failures |
|---|---|---|
| Two planners | 2,000 schedules, with 4.2 million steps | None |
| Misleading catalogs | 1,000 seeds for each of the two | None |
| Stories of copies, before the fixes of B86 and of L42's second cause | 2,000 | None |
| Commands | 2,000 seeds | Two, in which a clone at the same address gave the consent to commits with `--allow-commits`. Nothing tells it from the owner, so the check now allows that |

## In detail, as of commit 6fa6e016

### The protocol's simulation

`crates/version/tests/protocol` runs [the protocol](../docs/architecture.md) against a catalog and a store in memory, on a virtual clock. Two planners publish and clean up while engines and an operator change the table and the index.
For half of the seeds the catalog limits lakepin's tags or commits. At any step a process may crash or pause for up to ten minutes, or a message may be lost. A second simulation has catalogs that lag or are restored, and requests that land twice or late.

After each change, no version may lack an object or go back, no tag may change its definition, and the files of a superseded version must last for the hold. At the end the index must have caught up, with no pin or unused object left.
Five planted bugs must each be caught: a store that ignores the condition, a commit that does not assert the guard, no check that objects exist, no pins, and half the hold.

A third simulation interrupts commands from the table's owner, from another spelling of its name and from clones of its catalog, while an indexer runs. No confirmed decision and no needed file may be lost.

`crates/version/tests/identity` checks [the five rules](registry.md#the-five-rules) against 13 promises, in every history of up to six events. Each of nine mutants of the rules must break one.

```sh
LAKEPIN_DEPTH=5 cargo test -p lakepin-version --test identity -- --nocapture  # shorter histories
LAKEPIN_COMMANDS="0 1000" cargo test -p lakepin-version --test protocol no_stranger  # a range of seeds
LAKEPIN_MISLED="0 1000" cargo test -p lakepin-version --test protocol no_lag  # a range of seeds
LAKEPIN_SCHEDULES=10000 cargo test -p lakepin-version --test protocol -- --nocapture
LAKEPIN_SCHEDULE="3 117 Pause" cargo test -p lakepin-version --test protocol every_schedule  # seed, step, fault
```
