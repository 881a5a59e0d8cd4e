# H29: one team can shut another's table

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** A `write.data.path` that pointed into another team's table gave that team 403.

**Cause.** Since the fix of S4 a write path is a claim, and of two equal claims neither holds.

**Fixed part.** A write path into a folder that is named after another table counts only once the manifests list a file there, as for H28. So the property alone shuts nothing.
The cost is that the first file that is written there is guarded only from the next look on, after about 15 s.

**What stays a limit.** A team that does list a file there, or creates or registers a table in that folder, shuts the table. So does a write path alone, if the folder is not named after its table.
Each of these states is also what a thief leaves who puts its table around the other's files, so serving the table serves the thief.

| Option | Why not |
|---|---|
| The table after which the folder is named wins | After a rename that name is the old team's, which is S9 |
| Refuse only the files that both tables list | Each new file of the other table would be open until the next look, and a team could still list one of the victim's |

The operator can end it with a rule that lets the victim's readers search the other table.

**A model tester tried again to refute the proof.** The older claim could win. But a table's times come from its writer, and a node that starts later has seen neither claim arrive. The proof stands.

**A second model checked it.** The store dates each file, and no writer can forge that. But the older files need not be the owner's: a thief can put one in a folder before the table is made there, and a compaction renews all of the owner's.
Serving each table only its own files fails too, since a copy lists the very same ones. The fault is itself a refusal, so the only other outcome is to serve a possible thief.

**Tests.** `test_another_teams_property_does_not_shut_a_table` and `test_a_table_is_refused_while_another_team_has_an_equal_claim_to_its_folder`, in `tests/test_confinement.py`.
