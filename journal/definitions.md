# Recording a definition once

**This design is not built.** It was judged only by reading the code and the tests.

## The problem

Which definition a snapshot or a tag has is worked out afresh from several traces: the versions in the state, the takeovers, the tags' notes, their removals, the record and the metadata log.
Each fix added a trace or a rule, and each was followed by new cases: [W95](bugs/W95-a-kept-snapshot-gets-another-definition.md) to W97, and then W105 to W110 and W112. They have two causes.

- A takeover names a moment, and "after that moment" means nothing once a restore has given the table two histories. That was W106 and W107. The takeovers now decide for every version but the current one, and are corrected where they differ from what is served.
- A tag has no identity. Its name and snapshot can stand for several tags in turn, and the registry, which no restore takes back, has to guess which one a table shows. That is W105, W109, W110 and W112, which are open.

## The options

| Option | What it would fix | What it costs |
|---|---|---|
| More rules about removals | Each case that is known | It is what bred these cases |
| A name and a snapshot have one definition for ever. `keep` refuses to reuse the pair after an alter, and advises another name | All four. Removals, successors and doubts go, and with them `index/retagged.rs` | A tag that an engine sets anew has its old definition, so the promise changes. W109 and W110 end only by that change |
| `keep` writes the definition into the table's properties, in the commit that sets the tag, and a release removes both | W105, W110 and W112, since a restore or a clone takes the tag and its definition along together | It says nothing of an engine's tags. A replace removes the properties, so the registry must still hold a copy |
| Each snapshot's definition is listed, and none is inferred from a moment | The takeovers' moments, and their corrections | A write of the registry with each publication, and a record that grows with the table's history |

## The choice

Take the third option, with a refusal in place of every guess.

1. The registry lists each definition that a name has had on a snapshot, and never replaces one.
2. If the table's property names one of them, the tag has that.
3. Otherwise, if the list has just one, the tag has that.
4. Otherwise the tag gets `not_found` until it is kept again.

A release, or a planner that misses the tag, adds the definition that a new tag would get to the list. Nothing then depends on addresses or on the metadata log.
W109 stays, because a tag that is removed and set again unseen leaves the same table. Only the metadata log could show it, for a while.
The price is more refusals for engines' tags that are reused across an alter, and for any reused name on a table without commits.
