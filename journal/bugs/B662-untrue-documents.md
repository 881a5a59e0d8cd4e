# B662: untrue documents

**Found by** model testers, in release 0.6.0.

**How it showed.** The manual overstated what the sizing rules, an overload and tags give, and had lost promises without a word in the changelog.

| Statement | Now |
|---|---|
| lakepin deletes no metadata file that a catalog may have seen; `processes.json` holds no secret; a cluster's children end even if it is killed; `max_staleness_ms: 0` gives the head | They held, and are stated again |
| A missed deadline names its stage, and a bad filter its position | They did not hold: [B766](B766-errors-without-a-stage-or-position.md) |
| A killed node comes back with a warm disk | It did not hold: [B765](B765-a-killed-node-comes-back-cold.md) |
| With commits, no expiry fails a query for the head | It names the exception of a query that accepts staleness |
| Every expiry spares a kept tag | Its example gives the tag an endless age |
| New rows wait for failing commits | It links to the case in which they do not |
| The sizing rules outlast a lost zone, and an overload is answered promptly | The known issues say where that fails |

**Test.** None can compare prose with behaviour. The bugs above have theirs.
