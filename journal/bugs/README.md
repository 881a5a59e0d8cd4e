# Bugs

Each bug since release 0.3.0 has one entry. The letter of its id gives its kind: `L` is lost data, `S` security, `W` a wrong answer, `H` a crash, hang or outage, and `B` another broken promise. Two entries share the id B10.

A model sorted the entries into these subjects by their titles. An entry describes the code of its time, and the notes below say where that code has since been deleted.
The bugs that are marked **open** are those of the [known issues](../../docs/known-issues.md).

- [Commits and tags](#commits-and-tags)
- [Which index a table has](#which-index-a-table-has)
- [Kept snapshots and their definitions](#kept-snapshots-and-their-definitions)
- [Schemas and alters](#schemas-and-alters)
- [Freshness and history](#freshness-and-history)
- [Recall](#recall)
- [Queries](#queries)
- [Repeats](#repeats)
- [Indexing and clean-up](#indexing-and-clean-up)
- [Serving under load and faults](#serving-under-load-and-faults)
- [Catalogs and stores](#catalogs-and-stores)
- [Access and secrets](#access-and-secrets)
- [The command line and the Python client](#the-command-line-and-the-python-client)
- [The web page](#the-web-page)
- [Recipes](#recipes)
- [Upgrades](#upgrades)
- [The docs and the tests](#the-docs-and-the-tests)

## Commits and tags

Up to release 0.5.0, lakepin committed by default and inferred which engines were unsafe. [Commits by consent](../commits-by-consent.md) replaced that code, with `--allow-commits`, `risk-old-trino` and the trial commit of `doctor`.

- [L1](L1-late-hive-commit.md): On Hive, a late commit of an indexer erased the writers' commits
- [L3](L3-landed-commit-loses-its-file.md): A commit that landed but reported an error lost its metadata file
- [L4](L4-copy-deletes-originals-metadata.md): Commits to a copy deleted the original's current metadata file
- [L5](L5-kept-tag-ages-out.md): A kept tag aged out
- [L29](L29-pyiceberg-expires-a-new-tag.md): PyIceberg's expiry removes a tag that `keep` has just set
- [L52](L52-late-update-on-glue.md): A late update on Glue replaced a table that was created again
- [L60](L60-commits-make-old-trino-lose-rows.md): Commits make old Trino lose rows
- [L80](L80-expiry-deletes-live-files-after-our-last-tag.md): Java's expiry deletes live files once lakepin's last tag is gone
- [L81](L81-the-guard-moves-during-an-expiry.md): The guard moves during an expiry, which then deletes live files
- [L85](L85-a-branch-hides-the-gap.md): A branch hid the gap that our tag had left
- [L90](L90-the-guard-is-the-only-ref.md): The guard is a table's only ref
- [L91](L91-an-old-writer-on-a-branch-is-forgotten.md): An old Java writer on a branch was forgotten
- [L108](L108-a-dropped-index-commits-after-off.md): A dropped index went on committing after `index commits off`
- [L109](L109-a-restore-brings-the-consent-back.md): A restore of `_lakepin` brought a withdrawn consent back
- [L300](L300-a-commit-lands-on-an-old-trinos-snapshot.md): A commit landed on an old Trino's snapshot
- [L380](L380-a-restore-ends-a-suspension.md): A restore or a loss of `_lakepin` ended a suspension
- [L381](L381-an-unseen-snapshot-suspends-nothing.md): An old Trino's snapshot that expired unseen suspended nothing
- [L382](L382-a-restore-revives-a-dropped-consent.md): A restore brings back the consent of a dropped index
- [H7](H7-lakepin-stops-the-writers.md): Lakepin stopped the lake's writers (**open**)
- [H12](H12-expiry-starves-the-index.md): Expiry after each commit starved the index, and a resumed planner stayed on a rolled-back snapshot
- [H31](H31-lost-guard-starves-index.md): A lost guard starved the index
- [H39](H39-planner-that-cannot-commit.md): A planner that could not commit kept the lease
- [H46](H46-stopped-indexer-leaves-the-hive-lock.md): An indexer that was told to stop left the table's Hive lock
- [H111](H111-a-version-waits-for-tags-for-ever.md): A version could wait for its tags for ever
- [H112](H112-two-logins-commit-without-end.md): The indexers of two logins commit without end
- [H160](H160-the-guard-misses-the-head.md): The guard misses the head, and the index stands still
- [H169](H169-no-version-beside-a-writer-that-retains-only-the-head.md): Without commits, the index never advanced beside a writer that retains only the head
- [H196](H196-a-held-up-create-takes-the-guard.md): A command that was held up took the guard from a later index
- [B2](B2-tags-turned-off.md): One refusal turned the tags off
- [B3](B3-long-work-loses-its-snapshot.md): Expiry ends a long batch, and a cursor on a named snapshot (**open**)
- [B10](B10-guard-and-older-table.md): The guard kept a replaced table's rows, and the index followed an older table at once
- [B21](B21-pins-outlive-their-limit.md): Pins outlived their 13 minutes while the planner kept stepping down
- [B34](B34-resumed-batch-dies-of-expiry.md): A batch of several requests died of expiry within the hold
- [B38](B38-keep-again-without-an-index.md): `keep` could not give a tag its endless age on a table without an index
- [B48](B48-keep-gives-up-on-a-conflict.md): `keep` failed when a REST catalog answered 409
- [B79](B79-a-live-indexer-loses-its-hive-lock.md): A live indexer's Hive lock was freed during its swap
- [B87](B87-a-guard-stays-without-consent.md): Lakepin's tags stay for good once it may no longer commit
- [B99](B99-a-raced-expiry-leaves-a-snapshot-unpinned.md): A cursor ends at the expiry after one that raced with the guard
- [B121](B121-an-expiry-that-races-with-the.md): An expiry that races with the guard's move ends a cursor
- [B164](B164-a-clones-trino-ends-the-originals-commits.md): An old Trino in a clone ended the commits to the original
- [B184](B184-a-copys-trino-ended-the-originals-commits.md): A copy's old Trino ended lakepin's commits to the original
- [B219](B219-the-cursor-of-an-empty-page.md): The cursor of a page without hits protects no older snapshot (**open**)
- [B228](B228-an-anchor-stays-where-main-follows-branches.md): An anchor stays where `main` only follows branches
- [B280](B280-a-released-tag-is-still-searched.md): After `off`, a released tag that lakepin had set was still searched
- [B281](B281-a-missing-choice-passes-for-lag.md): A missing choice about commits passed for a lagging index
- [B302](B302-an-expiry-restarts-the-pipeline.md): With commits, an expiry during a publication restarted the pipeline
- [L612](L612-restore-brings-a-consent-back.md): Restore brings a consent back
- [L615](L615-consent-survives-an-unsafe-library.md): Consent survives an unsafe library
- [H782](H782-tagging-loses-to-a-quick-writer.md): Tagging loses to a quick writer on a slow store

## Which index a table has

Before release 0.5.0, lakepin told copies apart by their traces. [The registry](../registry.md) replaced that code.

- [L7](L7-orphans-deletes-data-files.md): `index orphans` deleted a table's data files
- [L9](L9-indexer-deletes-live-index.md): An indexer deleted a live index
- [L10](L10-orphans-deletes-live-indexes.md): `index orphans --delete` deleted live indexes
- [L11](L11-clone-harms-the-index.md): A cloned catalog took or deleted the original's index
- [L14](L14-dropped-index-comes-back.md): A dropped index came back, and a late drop erased the next one
- [L17](L17-real-catalog-disowned.md): The real catalog was disowned for good
- [L19](L19-no-commits-loses-index.md): Without commits, a lost marker, a move or a rename lost the index
- [L23](L23-hive-listing-drops-a-table.md): A table that Hive failed to show counted as gone
- [L24](L24-create-again-makes-a-new-index.md): Without commits, a repeated `index create` made a new index
- [L26](L26-replace-ends-the-index.md): Trino's replace ended the index, and stranded kept snapshots
- [L27](L27-new-address-without-a-mark.md): Without commits, a new address lost an alter, and a rollback sent nodes back
- [L30](L30-replace-undoes-an-alter-or-a-drop.md): A replace undid an alter or a drop
- [L31](L31-indexers-return-before-a-write.md): Indexers that returned to their old address undid an alter
- [L32](L32-alter-after-a-replace.md): An alter after a replace ended a moved index
- [L33](L33-note-of-a-drop.md): After a replace, the note of a drop applied to the wrong tables
- [L34](L34-replaced-table-loses-its-state-file.md): An index that was not recorded again died with its state file
- [L35](L35-renamed-and-replaced-table.md): A renamed and replaced table lost its index
- [L36](L36-drop-after-a-restore-comes-back.md): An index that was dropped after a restore came back
- [L37](L37-alter-at-another-address-and-a-replace.md): A replace undid an alter through another address
- [L39](L39-a-table-is-a-copy-of-itself.md): Under another spelling, a table was taken for a copy of itself
- [L40](L40-a-failed-listing-gave-a-copy-the-index.md): A failed listing gave a copy its original's index
- [L42](L42-a-clone-purges-unopposed.md): A clone purged an index beside its running planner
- [L43](L43-a-replace-undoes-a-bind.md): A replace or a restore undoes a `bind`, and the alters since
- [L55](L55-a-second-login-harms-the-index.md): A second login harmed the index
- [L56](L56-a-purge-takes-more-than-it-named.md): A purge took more than it had named
- [L57](L57-orphans-deletes-a-hidden-tables-index.md): `orphans --delete` deleted the index of a hidden table
- [L58](L58-an-index-in-its-own-folder-is-lost.md): An index in a folder of its own was lost with its stamp
- [L61](L61-glue-accounts-share-an-address.md): `orphans` in one Glue account deleted another's index
- [L73](L73-a-repeated-purge-takes-another-index.md): A repeated purge took another index
- [L82](L82-a-purge-ignored-its-flag-beside-the-variable.md): A purge ignored its `--index-location` if the variable had the same value
- [L92](L92-a-clone-decides-while-no-indexer-runs.md): A clone alters or drops the original's index while no indexer runs
- [W69](W69-replaced-table-takes-a-copys-index.md): A replaced table took the index of a dropped copy
- [W71](W71-promoted-copy-takes-the-old-index.md): A copy that took its original's name took its index too
- [W78](W78-restore-to-a-dropped-index-gets-a-later-one.md): A table that is restored to a dropped index gets any later one of its name
- [W79](W79-drop-gives-a-copy-its-originals-index.md): A copy that dropped its index got its original's
- [W81](W81-a-copy-takes-the-index-in-a-swap.md): A copy takes the index in a swap of names
- [W155](W155-old-hive-restore-undoes-an-alter.md): On an old Hive, a restore of `_lakepin` undid an alter
- [W385](W385-nodes-stay-on-a-lost-index.md): Running nodes stayed on a lost index
- [H13](H13-restores-and-log-damage.md): Two kinds of restore stranded the index, and a damaged log stayed so
- [H25](H25-nodes-after-a-full-restore.md): After catalog and bucket were restored, running nodes refused
- [H47](H47-clones-alters-stop-publishing.md): A clone's alters stopped the original's publishing
- [H53](H53-bare-copy-under-the-old-name.md): A copy without properties under a renamed table's old name kept the index from both
- [H54](H54-restored-then-renamed.md): A table that is restored and then renamed was refused as a copy
- [H56](H56-replace-leaves-no-sign-of-the-index.md): A replace that left no sign of the index needed `index create`
- [H57](H57-another-spelling-without-a-listing.md): Without a listing, a rename of case shut a table
- [H63](H63-an-old-copy-under-an-earlier-name.md): An outdated copy under an earlier name stops the indexing after a rename
- [H89](H89-a-moved-table-gets-no-index.md): A table in another folder got no index, or no indexer
- [H113](H113-a-clones-store-blocks-production.md): A clone's store blocks production
- [H114](H114-a-former-copy-stops-a-rename.md): Without commits, a former copy's index stops a rename (**open**)
- [H140](H140-a-second-rename-loses-the-index.md): Without commits, a second rename lost the index
- [B77](B77-copy-needs-to-write-beside-its-original.md): A copy's create and drop failed without the right to write beside its original
- [B86](B86-versions-of-a-dropped-index.md): A new index took a dropped one's versions
- [B160](B160-a-clone-waits-for-an-older-planner.md): A clone gets no index beside an older indexer
- [B163](B163-a-copy-on-glue-has-no-safe-remedy.md): A copy on Glue was offered only a risky way to an index
- [L608](L608-restore-undoes-a-command.md): Restore undoes a command
- [W609](W609-nodes-ignore-commands-after-a-restore.md): Nodes ignore commands after a restore
- [H630](H630-a-clone-starves-production.md): A clone starves production
- [H631](H631-commits-off-gives-404.md): Commits off gives 404
- [H633](H633-a-backup-in-another-folder.md): A backup in another folder
- [H760](H760-a-closed-table-under-the-old-name.md): A closed table under its old name stops a renamed one
- [B720](B720-a-clones-index-serves-production.md): A clone's index can serve production's table (**open**)
- [B762](B762-a-closed-table-hides-orphans.md): A closed table hides the orphans of others
- [B764](B764-a-swap-gives-a-final-403.md): A swap of two names gives a final 403

## Kept snapshots and their definitions

Up to release 0.5.0, lakepin inferred the definition of an engine's tag. [Kept names](../kept-names.md) replaced that code, except for what an upgrade needs.

- [L15](L15-drop-strands-kept-snapshot.md): `index drop` stranded a kept snapshot without a word
- [L28](L28-kept-snapshot-from-before-the-index.md): A repair stranded a kept snapshot from before the index
- [L54](L54-keep-reports-success-but-leaves-side.md): `--keep` left side snapshots to expire
- [W8](W8-roll-forward-after-a-drop.md): A tag answered with another snapshot's values of a dropped column
- [W9](W9-kept-tag-changes-definition.md): A kept tag silently changed its definition
- [W29](W29-tag-after-a-lost-folder.md): A tag took the previous definition after the index's folder was lost or restored
- [W30](W30-tag-after-a-restored-catalog.md): A tag that a restore brought back had a later definition
- [W32](W32-dropped-default-column.md): A kept tag searched another column after its first was dropped
- [W33](W33-dropped-column-under-a-mapping.md): A kept head lost its dropped columns when the name mapping changed
- [W38](W38-repair-loses-a-dropped-column.md): The repair of a kept head lost its dropped columns
- [W42](W42-tag-definition-after-restore-or-loss.md): A tag changed its definition in two more ways
- [W56](W56-rename-changes-a-kept-tag.md): A later rename changed the columns of a kept snapshot
- [W64](W64-restored-folder-changes-a-kept-tag.md): A restored folder changed a kept tag, where indexers may not commit
- [W70](W70-tag-changes-at-the-old-address.md): A tag changed its definition on nodes at the old address
- [W72](W72-alter-on-the-record-of-keep.md): An alter on the record of `keep` changed a kept tag
- [W88](W88-a-clone-redefines-a-kept-name.md): A clone gave a kept name another definition
- [W90](W90-a-new-tag-gets-an-old-note.md): An engine's tag gets the definition of a released one
- [W95](W95-a-kept-snapshot-gets-another-definition.md): A kept snapshot gets another definition
- [W97](W97-a-new-tag-gets-an-old-note-elsewhere.md): A new tag gets an old note at an unbound address, or long after its removal
- [W105](W105-a-restored-tag-gets-a-later-note.md): A restored tag gets the definition of a later one
- [W106](W106-takeovers-and-versions-disagree.md): Older snapshots change their definition
- [W107](W107-a-called-off-alter-defines-a-tag.md): An alter that was called off defines a later tag
- [W108](W108-a-snapshot-takes-its-tags-definition.md): A snapshot that is built again takes its tag's definition
- [W109](W109-a-tag-is-set-anew-unseen.md): A tag that is set anew unseen keeps its old definition
- [W110](W110-a-release-elsewhere-is-forgotten.md): A release at an unbound address is forgotten
- [W112](W112-an-old-removal-spoils-a-later-keep.md): An old removal at an unbound address spoils a later `keep`
- [W113](W113-an-alter-during-a-rebuild.md): A takeover counts although it never served, or is undone although it did
- [W119](W119-a-trail-ends-with-one-log.md): A tag that was set anew goes back to the old definition
- [W120](W120-a-takeover-serves-unconfirmed.md): A takeover serves before it is confirmed
- [W121](W121-a-takeover-claims-another-history.md): A takeover claims the snapshots of another history
- [W123](W123-an-unseen-tag-passes-for-its-namesake.md): A tag that no indexer saw passes for a later one of its name
- [W124](W124-an-alter-is-dated-by-the-last-commit.md): An alter is dated by the table's last commit
- [W127](W127-a-bound-clone-passes-for-watched.md): A clone that is bound later passes for the table that was watched
- [W151](W151-a-kept-name-changes-its-definition.md): A kept name changed its definition when the index was moved
- [W176](W176-an-engines-tag-changes-its-words.md): An engine's tag changed its words with a new index
- [W200](W200-a-lost-name-moves-when-it-is-kept-again.md): A lost name moved when it was kept again
- [W201](W201-a-lost-name-changes-its-words.md): A lost name changed its words when it was kept again
- [W222](W222-a-denied-index-passed-for-the-first.md): Where commits are denied, a new index passed for the first
- [W231](W231-a-kept-name-joined-the-newest-labels.md): A kept name joined the newest labels
- [W237](W237-a-clone-keeps-the-originals-name.md): A clone's `keep` chose the words of the original's name
- [B39](B39-kept-head-is-never-searchable.md): `keep` confirmed a name that could never be searched
- [B68](B68-keep-of-an-expired-served-snapshot.md): `search --keep` failed on the snapshot that was being served
- [B70](B70-refused-keep-sets-the-tag.md): A refused `keep` had set its tag
- [B91](B91-a-kept-decimal-in-a-race.md): A snapshot that was just kept refused a decimal whose scale then grew
- [B125](B125-untrue-reports.md): Reports passed a lost tag and a refused version
- [B132](B132-a-refused-release-forgets-the-name.md): A refused release forgot the name
- [B159](B159-a-refused-keep-left-a-tag.md): A refused `--keep` leaves a tag
- [B161](B161-a-clone-releases-productions-name.md): A release on a clone forgets production's name
- [B165](B165-a-clones-keep-is-owed-to-production.md): A clone's repeated keep is owed to production
- [B190](B190-a-refused-release-removes-the-tag.md): A refused release had removed the tag
- [B227](B227-search-keeps-a-lost-name-and-fails.md): `search --keep` set a lost name's tag and then failed
- [B440](B440-a-released-name-blocks-the-drop.md): A released name still blocked `index drop`
- [W611](W611-restore-changes-a-kept-name.md): Restore changes a kept name
- [B721](B721-two-restores-undo-a-release.md): Two restores in a row undo a release

## Schemas and alters

- [W7](W7-schema-id-used-again.md): A schema id or a field id that was used again served the lost columns
- [W10](W10-changed-name-mapping.md): A changed name mapping was not taken for a commit
- [W51](W51-rename-takes-dropped-options.md): A renamed column took a dropped one's metric and words
- [W55](W55-renamed-heir-changes-options.md): A column that was once added again took a dropped one's metric and words
- [W57](W57-alter-forgets-a-column-that-was-added-again.md): An alter took a column from the snapshots before it was added again
- [W58](W58-lag-counted-without-a-read.md): A planner that lost the catalog discarded a confirmed alter
- [W59](W59-default-column-that-a-version-lacks.md): A version that lacked its default column was searched by another
- [W65](W65-reused-field-id-after-a-restore.md): After a restore, another column was searched in an indexed one's place
- [W82](W82-a-file-with-some-field-ids.md): Engines disagree on a file in which only some columns have field ids
- [W85](W85-the-next-column-became-the-default.md): Removing the default column sent clients to another
- [W116](W116-a-rollback-during-an-alter.md): A rollback during an alter leaves a file without the new column
- [W198](W198-a-new-mapping-left-equality-deletes-unapplied.md): Deleted rows were served after a name mapping changed their key
- [W199](W199-a-new-column-was-taken-for-null-in-imported-files.md): A new column was taken for null, although imported files held it
- [H11](H11-schema-history-stops-indexing.md): Old schemas, or their removal, stopped indexing or took a column out of the index
- [H36](H36-background-build-never-takes-over.md): An altered or rebuilt index never took over
- [H41](H41-column-of-another-type.md): A column of another type stopped the table
- [H43](H43-decimal-changes-its-scale.md): A decimal that changed its scale took the table offline
- [H45](H45-last-indexed-column-dropped.md): Dropping the only indexed column stopped the table
- [H137](H137-a-retyped-imported-column-stops-the-index.md): An imported column that came back with another type stopped the index
- [B35](B35-alter-forgets-a-dropped-column.md): `index alter` forgot a column that the table had dropped
- [B45](B45-a-kept-head-refuses-its-decimal.md): A kept name on the head refused a decimal whose scale had grown (**open**)
- [B55](B55-swapped-column-leaves-the-index.md): A column that had swapped names left the index
- [B58](B58-heir-renamed-back.md): A column that is renamed back left the index
- [B63](B63-alter-forgets-a-void-column.md): An alter forgot a column that a restore had undone
- [B67](B67-add-filter-takes-stemming-off.md): `--add-filter` with `--stem` took the stemming off other columns
- [B126](B126-after-an-alter-rows-that-were.md): Rows are indexed again after an alter
- [B225](B225-refusals-around-a-left-out-column.md): Refusals around a column that the index leaves out (**open**)
- [B301](B301-an-alter-works-twice-while-maps-are-packed.md): An alter did its work twice while page maps were packed

## Freshness and history

- [W4](W4-served-a-snapshot-that-was-never-the-head.md): Plain queries saw snapshots that were never the head
- [W24](W24-replaced-sqlite-file.md): After a SQLite catalog was replaced, nodes served deleted rows as the head
- [W25](W25-node-on-another-catalog.md): One node on another catalog made the others serve deleted rows
- [W27](W27-trust-outlives-failover.md): Trust in another catalog address never ended
- [W128](W128-as-of-follows-a-copy.md): `as_of` follows a copy's history after `index bind`
- [W145](W145-failover-of-rest-or-hive.md): After a failover, nodes served deleted rows as fresh
- [W150](W150-a-node-serves-a-rolled-back.md): A node served a snapshot that was rolled back, or that a restore had lost
- [W180](W180-rollback-missed-in-a-store-outage.md): In an outage of the store, a node served a snapshot that it knew to be rolled back
- [W181](W181-lost-snapshot-passed-for-the-head.md): A snapshot that a restore had lost passed for the present head
- [W210](W210-restarted-watcher-brings-back-a-lost-commit.md): A restarted watcher made nodes serve a snapshot that a failover had lost
- [W212](W212-node-forgets-a-rollback.md): A node forgot a rollback, and served its rows again
- [W213](W213-rollback-to-an-expired-snapshot.md): A node served a snapshot that its own `at_least` called abandoned
- [W214](W214-older-catalog-state-makes-old-rows-fresh.md): A catalog that showed an older state for a while made deleted rows fresh
- [W216](W216-a-rollback-behind-erased-parents.md): PyIceberg's expiry of a rollback's target hid the rollback
- [W217](W217-a-rollback-inside-an-expired-stretch.md): A node missed a rollback if the commits after it had expired too
- [W218](W218-a-watcher-turns-to-the-old-catalog.md): A watcher that turned to the old server took a lost commit for a new one
- [W219](W219-a-lost-commit-that-no-node-knew-of.md): A watcher that turned to the old server spread a lost commit that it had not heard of
- [H4](H4-hung-catalog-stalls-peers.md): One node's hung catalog failed the other nodes' queries
- [H5](H5-slow-recovery-after-an-outage.md): Nodes refused for 25 s after the catalog was back
- [H24](H24-older-state-and-slow-clock.md): An older state file and a slow clock made nodes refuse
- [H35](H35-one-error-bans-a-snapshot.md): One failed read refused a branch for a minute
- [H44](H44-old-state-names-a-deleted-root.md): A node refused a retained snapshot for good, by an old state
- [H65](H65-one-node-with-the-catalog.md): A watcher never hears of the one node that has the catalog
- [H66](H66-a-lost-file-of-an-idle-table.md): A query gives up on a lost file of an idle table too early
- [H132](H132-a-bound-with-a-short-staleness-is-refused.md): `at_least` with a short `max_staleness_ms` is refused
- [B4](B4-untrue-snapshot-expired.md): `as_of` and `at_least` refused snapshots that they should have served
- [B33](B33-as-of-before-a-hole.md): `as_of` refused a kept snapshot whose successor had expired
- [B37](B37-long-branch-ends-at-least.md): After the fast-forward of a long branch, `at_least` got 410 for good
- [B43](B43-past-as-of-taken-for-the-future.md): A past `as_of` was refused as lying in the future
- [B44](B44-slow-clock-taken-for-lag.md): A slow clock made a version 1 table pass for a lagging replica
- [B47](B47-untrue-words-for-unseen-history.md): Untrue messages for history that expired before an indexer saw it
- [B52](B52-as-of-is-future-after-a-rollback.md): After a rollback, a node with a slow clock called a past `as_of` future
- [B53](B53-slow-clock-makes-a-snapshot-older-than-the-index.md): A slow clock made a snapshot older than the index
- [B57](B57-no-ancestry-without-a-publication.md): A planner that could not publish recorded no ancestry
- [B66](B66-rollback-in-format-1-passes-for-an-expiry.md): In Iceberg format 1, a rollback passed for an expiry
- [B84](B84-snapshots-from-before-the-index.md): The status offered snapshots that cannot be searched
- [B93](B93-an-idle-table-misses-an-alter.md): The first query on an idle table misses an alter or a drop
- [B127](B127-an-exact-snapshot-that-was-just.md): An `exact` snapshot that was just served was refused in an outage of the catalog
- [B187](B187-at-least-failed-after-a-long-absence.md): `at_least` failed for good after a long absence of the indexers
- [B205](B205-as-of-is-lost-after-a-rollback.md): `as_of` lost a tagged snapshot after a rollback and two expiries
- [B206](B206-a-roll-forward-is-not-noticed.md): A node did not notice that a rollback was undone
- [B212](B212-a-replace-counts-as-a-rollback.md): A replace counted as a rollback
- [B218](B218-at-least-after-other-absences.md): `at_least` still failed after some long absences of the indexers
- [H626](H626-every-node-reads-the-metadata.md): Every node read and parsed each new metadata file (**open** in part) (**open**)
- [H636](H636-a-joined-tables-expiry.md): A joined tables expiry
- [H637](H637-skipped-snapshots-are-slow.md): Skipped snapshots are slow
- [B655](B655-a-woken-planner-puts-a-copy-back.md): A woken planner puts a copy back
- [H930](H930-a-fast-clock-and-a-restore.md): After a fast clock, a restore made nodes refuse without end

## Recall

- [W1](W1-small-commits-not-found.md): Vector search missed the rows of small commits
- [W2](W2-interleaved-streams.md): Recall fell to 0.65 when many robots sent their frames in turn
- [W19](W19-budget-ends-closer-look.md): A budget silently ended the closer look
- [W20](W20-borderline-recall.md): Recall was 0.90 to 0.95 for several kinds of data and query
- [W37](W37-unlike-misses-new-rows.md): `unlike` missed the rows of small commits
- [W41](W41-far-values-miss-mixed-cells.md): `values` far from their kin missed shuffled frames
- [W43](W43-busy-scene-through-the-directory.md): The directory missed the frames of a busy scene
- [W50](W50-dot-loses-the-top-clip.md): Under dot, frames of the clip that tops every query were lost
- [W54](W54-new-tight-scene-through-the-directory.md): The directory missed the nearest cells of a new, tight scene
- [W60](W60-centroid-signs-hide-a-cell.md): The signs of a centroid hid its cell from every query under dot
- [W61](W61-filter-leaves-out-the-list.md): A search stopped although its list of cells had held no match
- [W67](W67-far-rows-make-weak-hits-strong.md): Distant, unrelated rows turned off the closer look
- [W73](W73-the-directory-raised-the-bar-for-weak-hits.md): The directory raised the bar for weak hits
- [W74](W74-a-filter-turned-off-the-closer-look.md): A filter or a word turned off the closer look
- [W89](W89-signs-of-a-centroids-rounding.md): The signs ruled out hits in cells that are no wider than their centroid's rounding
- [W92](W92-a-flickering-dimension.md): Low recall for a query near the table's centre
- [W93](W93-short-rows-near-the-mean.md): The marks miss short rows near the mean of several examples
- [W94](W94-a-prompt-near-the-mean.md): A prompt near the table's mean misses rows of uneven lengths
- [W99](W99-tight-cells-behind-wide-ones.md): The directory's list left out tight cells that held a far query's hits
- [W100](W100-near-ties-within-groups.md): `distinct_by` returned a group's second best row
- [W101](W101-the-luckiest-of-many-ties.md): Among very many ties, the luckiest codes ruled out the hits
- [W111](W111-tight-cells-on-small-tables.md): Where segments rank their own cells, tight ones were lost behind wide ones
- [W114](W114-a-mean-near-a-wide-cell.md): The mean of many rows passed for an ordinary query
- [W115](W115-faint-things-in-wide-stretches.md): The closer look lost faint things in wide stretches
- [W117](W117-signs-of-a-rounded-centroid.md): The closer look ruled out cells by the signs of a centroid that is all rounding
- [W118](W118-tight-cells-beyond-a-wrong-guess.md): Tight cells were lost where the directory guessed too good a last hit
- [W126](W126-things-as-faint-as-the-noise.md): Prompts missed things that are hardly stronger than the noise
- [W142](W142-rows-that-lean-towards-the-querys-scene.md): Recall was 0.80 when the filter left out the query's own scene
- [W143](W143-episodes-that-start-alike.md): Recall was 0.85 to 0.93 where episodes start alike
- [W144](W144-cells-without-a-match-promised-hits.md): Recall was 0.91 in other scenes when episodes drift
- [W154](W154-hits-depend-on-the-cache.md): A vector search's hits depended on the node's cache
- [W191](W191-cells-behind-the-scan-spread-further.md): Recall was 0.93 where episodes start at one of 30 home views
- [W197](W197-deleted-vectors-decided-a-columns-length.md): Deleted vectors decided a column's length
- [W226](W226-tight-cells-behind-a-segments-ranking.md): Recall was 0.80 where segments ranked tight cells behind wide ones
- [W232](W232-vectors-of-another-length-vanished.md): Rows with vectors of another length vanished from answers
- [W247](W247-the-error-of-codes-beyond-the-head.md): The directory trusted its codes too far for queries beyond their head
- [W501](W501-a-cap-ended-the-search-for-clips.md): A cap ended the search for clips, at a recall of 0.5
- [W550](W550-clips-stop-while-their-lists-still-give.md): Clips by example had a recall of 0.90 under a filter
- [W580](W580-faint-glimpses-of-the-querys-scene.md): Recall was 0.92 among other stations, where the closer look is dear
- [W600](W600-clips-by-example-stop-early.md): Clips by example stopped early
- [W601](W601-blurred-frames.md): Recall was 0.85 to 0.93 where a few frames are blurred
- [W781](W781-glimpses-among-two-kinds-of-scene.md): Glimpses among two kinds of scene
- [W811](W811-glimpses-beside-a-moving-arm.md): Glimpses are missed where an arm moves in view
- [W793](W793-recall-under-a-far-filter-falls-with-the-size.md): Recall under a filter for far rows falls with the table's size
- [W791](W791-recall-of-prompts-falls-with-the-size.md): The recall of prompts falls with the table's size
- [W810](W810-the-other-kind-of-scene.md): A search that was filtered to the other kind of scene missed an episode
- [W812](W812-a-look-from-a-far-kind.md): A closer look from a far kind of scene misses rows
- [H730](H730-clips-by-example-are-slow.md): Clips by example are slow
- [H790](H790-files-in-the-order-of-their-names.md): A fleet's files were indexed in the order of their names
- [W870](W870-glimpses-without-a-closer-look.md): Brief glimpses were missed by searches that take no closer look
- [W880](W880-many-stripes-stop-on-few-cells.md): Many stripes each stopped on too few cells
- [W881](W881-cells-that-only-seem-to-match.md): Near cells that only seem to match end a list too early (**open**)
- [W950](W950-faint-glimpses-beside-a-complex-motion.md): Faint glimpses are missed beside a complex motion (**open**)
- [H951](H951-plain-searches-scan-more-cells.md): Plain searches scan more cells, and more so on larger tables (**open**)
- [H953](H953-a-search-doubled-nothing-for-ever.md): A search doubled a share of nothing for ever

## Queries

- [W11](W11-far-times-break-json.md): Far times broke the JSON answer
- [W12](W12-partial-pages-lose-readable-rows.md): With `allow_partial`, readable rows and groups were silently lost
- [W13](W13-resent-batch-changes-meaning.md): A batch changed its meaning in its second request
- [W28](W28-infinity-in-filters.md): `'infinity'` did not match a stored infinity
- [W39](W39-fractions-of-intervals.md): Fractional intervals and negative years differed from DuckDB
- [W40](W40-column-named-current-date.md): A column named `current_date` was taken for today
- [W49](W49-four-filters-unlike-duckdb.md): Four kinds of filter matched other rows than DuckDB's
- [W52](W52-old-zone-rules.md): Named zones were an hour off DuckDB's
- [W76](W76-a-decimal-key-is-rounded.md): A decimal key was rounded to another row
- [W80](W80-a-time-key-is-cut.md): A date, time or timestamp key was cut to another row
- [W84](W84-a-zoned-key-picks-another-instant.md): A time with a zone picked another instant's row
- [W86](W86-lucene-operators-were-punctuation.md): Lucene's operators were read as punctuation
- [W91](W91-more-of-lucenes-operators.md): Lucene's wildcard and ranges are read as punctuation
- [W102](W102-a-resumed-batch-forgets-its-time.md): A resumed batch forgot its `as_of`
- [W104](W104-a-rate-of-old-labels.md): A rate counted labels that had changed
- [W148](W148-a-subquery-reads-another-snapshot-or.md): A subquery read another snapshot or schema than it should
- [W153](W153-wide-windows-nanoseconds-and-float-sums.md): Wide windows lost their order, nanoseconds rounded wrongly, and float sums varied
- [W187](W187-a-resumed-batch-hid-its-staleness.md): A resumed batch hid its staleness
- [W220](W220-an-exclusion-jumped-to-the-next-word.md): An exclusion without a token excluded the next word
- [W221](W221-a-later-page-got-another-now.md): A later page got another `now()`
- [W224](W224-a-list-of-mixed-values.md): A list of mixed values matched other rows than in DuckDB
- [W229](W229-fields-that-were-ignored.md): Some fields of a request were ignored
- [W230](W230-a-window-lost-an-edge-frame.md): A window on floats lost an edge frame
- [W383](W383-since-compares-digits-of-two-scales.md): `since` compared the digits of two scales
- [W384](W384-since-misses-late-vectors.md): `since` missed the rows whose vectors came late
- [W500](W500-since-takes-a-gained-field-for-a-null-list.md): `since` took a field that a list had gained for a null list
- [H107](H107-a-batch-is-silent-while-it-encodes.md): A batch was silent while it encoded, until its client gave up
- [H108](H108-one-stalled-segment-skipped-others.md): One stalled segment got healthy ones skipped
- [H134](H134-anothers-stall-skips-healthy-segments.md): Another query's stall gets healthy segments skipped
- [B1](B1-cursor-dies-on-unchanged-table.md): A cursor died on a table that had not changed
- [B6](B6-one-query-loses-batch.md): One failing query lost a whole batch
- [B7](B7-cold-like-and-abandoned-work.md): A cold `like` failed despite `allow_partial`, and some work ignored its deadline
- [B19](B19-slow-reader-is-disconnected.md): A client that reads slowly is disconnected (a limit)
- [B24](B24-far-date-in-filter.md): A filter cannot name a far date
- [B51](B51-resume-waits-for-a-moved-branch.md): A batch on a branch could not be resumed while the branch's new head lacked a version
- [B81](B81-nested-pictures-by-default.md): The default `select` returned pictures and vectors inside structs
- [B95](B95-a-subquery-runs-again-after-upkeep.md): A repeated subquery runs again after its table's upkeep
- [B120](B120-a-cursor-that-is-in-use.md): A cursor that was in use died
- [B123](B123-mine-and-batches-ignore-their-deadline.md): `mine` and batches ignored their deadline in several waits
- [B124](B124-groups-within-the-limits-always-get.md): Groups within the limits always got 429, and large `mine` requests failed
- [B181](B181-what-never-fits-is-told-to-retry.md): Sort keys that can never fit are told to retry
- [B182](B182-names-for-one-extreme-are-overcharged.md): Names for one extreme are overcharged
- [B183](B183-wide-rows-are-fetched-twice.md): Wide rows are fetched twice (**open**)
- [B188](B188-aggregates-counted-patterns-three-times.md): An aggregate counted its patterns three times
- [B211](B211-groups-by-two-lists-miss-the-deadline.md): Groups by two lists with many values missed the deadline
- [B402](B402-since-denied-an-ancestor.md): `since` said that an ancestor was none
- [B502](B502-following-main-of-a-busy-table.md): `--since main --follow` could not start on a busy table
- [B403](B403-one-querys-snapshot-failed-a-batch.md): One query's second snapshot could fail a whole batch
- [W602](W602-followers-and-now.md): A follower never gave rows that came to match through `now()`
- [W603](W603-since-counts-its-example.md): `since` counted the example as an earlier match
- [W605](W605-edges-on-doubles.md): Windows lost an edge frame on computed times
- [W780](W780-since-and-a-changed-example.md): `since` searched the earlier snapshot with the example's present vector
- [H620](H620-uncharged-values-abort-a-node.md): Uncharged values abort a node
- [H625](H625-work-past-the-deadline.md): Work and waits went on past the deadline
- [H635](H635-since-compares-the-whole-table.md): After an alter or a large merge, `since` compared the whole table
- [B652](B652-aggregates-over-joins-are-refused.md): Aggregates over joins are refused
- [B653](B653-untrue-causes.md): Untrue causes
- [B657](B657-every-node-checks-a-joins-keys.md): Every node checks a joins keys
- [B750](B750-a-sound-file-was-called-corrupt.md): A sound file was called corrupt
- [B766](B766-errors-without-a-stage-or-position.md): Errors that name no stage or position
- [H783](H783-repeated-aggregates-of-joins.md): Repeated aggregates of joined columns are slow
- [B928](B928-since-refused-a-new-lists-elements.md): `since` refused the elements of a new list
- [W920](W920-since-read-an-undone-column.md): `since` read a column that a restore had undone
- [W921](W921-a-follower-kept-a-wrong-time.md): A follower kept the time of a fast clock
- [W923](W923-lengths-lost-their-nanoseconds.md): Lengths of time lost their nanoseconds
- [B952](B952-hidden-cells-are-not-counted.md): `cells_scanned` leaves out the end of a closer look (**open**)

## Repeats

- [W14](W14-fusion-window-follows-page-size.md): A repeated fused ranking had other scores
- [W17](W17-repeats-and-batches-write-wrong-files.md): Repeats and batches wrote wrong files
- [W45](W45-repeat-on-its-own-snapshot.md): A repeat on its own snapshot gave other rows
- [W48](W48-approximate-rankings-and-page-sizes.md): An approximate export was repeated in other pages
- [W77](W77-repeat-with-other-scores.md): A repeat passed with other scores
- [W103](W103-a-mined-set-follows-its-branch.md): The recorded request of a mined set followed its branch
- [W146](W146-keep-makes-as-of-read-todays.md): `--keep` and `--repeat` changed what a flag had chosen
- [W174](W174-flag-dropped-a-side-choice.md): A flag for the searched snapshot dropped the choice for another table
- [W175](W175-export-pinned-its-own-subquery.md): The command's export pinned a subquery of the searched table
- [W196](W196-a-repeat-drops-the-labels-snapshot.md): A repeat at another snapshot read other labels than were asked for
- [W225](W225-a-record-ignored-as-of-for-its-labels.md): A recorded request ignored `--as-of` for its labels
- [W228](W228-a-mined-set-came-back-with-other-rows.md): A mined set came back with other rows
- [B5](B5-repeat-refuses-exports.md): `--repeat` refused exports that it should repeat
- [B26](B26-repair-loses-the-later-schema.md): A repair made a kept export unrepeatable
- [B28](B28-kept-between-two-schemas.md): An export that was kept between two changes of the schema could not be repeated
- [B31](B31-lost-folder-ends-a-repeat.md): A lost index folder ended the repeats of a kept export
- [B50](B50-lost-state-ends-a-repeat.md): A lost state file ended a kept export's repeats, where indexers may not commit
- [B59](B59-repair-replaces-another-version.md): The repair of one version ended the repeats of another
- [B60](B60-keep-trusts-a-lagging-record.md): A folder that was lost while the record lagged bound a kept export to another schema
- [B89](B89-a-repeat-forgets-a-kept-name.md): A repeat does not use the kept name of a subquery's table
- [B100](B100-a-repeat-waits-for-the-catalog.md): A repeat of a kept query waits for the catalog
- [B282](B282-a-node-that-is-behind-refuses-a-repeat.md): A node that is behind refuses a repeat
- [W606](W606-repeats-with-flags.md): A repeat with flags gave other rows
- [B650](B650-repeats-of-clips-by-example.md): Exported clips by example could not be repeated after a merge
- [B926](B926-old-windows-do-not-repeat.md): Some exports of 0.6.0 do not repeat, and the error was untrue

## Indexing and clean-up

- [L12](L12-clean-up-after-lag-or-restore.md): Clean-up deleted versions that a restored or lagging catalog needed
- [L20](L20-replica-goes-back-for-minutes.md): A catalog that went back uncovered a replaced version
- [L66](L66-a-wrong-reply-voids-the-state.md): One wrong reply of the store voided the state file
- [W3](W3-rows-share-a-fingerprint.md): Different rows shared a fingerprint
- [W6](W6-file-written-again-under-its-name.md): A file that was written again under its name kept its old values
- [W26](W26-nulls-share-a-fingerprint-with-zeros.md): A list of nulls had the fingerprint of a list of zeros
- [W140](W140-one-run-of-keys-twice.md): One run of keys twice
- [W141](W141-one-segment-twice.md): One segment twice
- [H3](H3-long-task-cleaned-up.md): A long task was cleaned up under itself
- [H10](H10-valid-tables-go-offline.md): Valid tables went offline
- [H23](H23-planners-temporary-folder.md): One indexer's full or hung temporary folder stopped a table
- [H34](H34-no-temporary-folder.md): A planner without a temporary folder never finished an alter
- [H40](H40-indexer-holds-many-huge-pages.md): An indexer held many huge pages at once
- [H48](H48-scans-take-all-blocking-threads.md): An indexer hung, since scans held all the threads that their reads needed
- [H50](H50-an-indexer-whose-uploads-hang.md): An indexer whose uploads hang keeps its work
- [H58](H58-many-row-groups.md): A file of over 32,768 row groups took its table offline
- [H61](H61-heartbeats-in-a-versioned-bucket.md): Heartbeats pile up in a versioned bucket (`doctor` warns)
- [H69](H69-a-busy-planner-loses-its-lease.md): A planner that computed for seconds lost its lease
- [H72](H72-idle-workers-swamp-the-work-folder.md): Idle workers swamp the work folder
- [H73](H73-indexers-do-not-back-off.md): Many indexers overwhelm a slow store (**open**)
- [H85](H85-a-backlog-of-upserts-takes-unbounded-memory.md): A backlog of upserts took memory without a bound
- [H86](H86-a-lost-segment-stops-a-leap.md): A lost segment stopped a leap
- [H110](H110-an-index-that-was-never-built.md): A declared index was never built
- [H170](H170-clean-up-and-writes-exceed-the-stores-rates.md): Clean-up and the state's writes exceeded the stores' rates
- [B88](B88-list-keeps-a-gone-file.md): After a lost ledger, a segment's list keeps a file that has gone
- [B101](B101-another-planner-begins-again.md): A planner with less memory begins a first indexing again
- [B140](B140-failures-of-the-temporary-folder-add-up.md): Failures of the temporary folder added up for ever
- [B156](B156-wait-ends-on-one-machines-trouble.md): `--wait` ends on one machine's trouble
- [B174](B174-clean-up-goes-on-after-a-restore.md): Clean-up deleted a version although the planner had seen a restore that needs it
- [B178](B178-a-needless-read-holds-up-a-first-indexing.md): A needless read holds up a first indexing
- [B191](B191-a-presumed-state-is-recorded.md): A presumed state was recorded, and voided the real one
- [B210](B210-repairs-of-older-snapshots-paused-for-a-minute.md): Repairs of older snapshots paused for a minute
- [H634](H634-a-repair-walks-the-history.md): A repair walks the history
- [H769](H769-a-long-build-starts-again.md): A long build starts again at each expired file (**open**)
- [B932](B932-verify-gives-no-report-for-a-damaged-log.md): `verify` gave no report for a damaged log
- [H910](H910-a-hole-outlasted-its-fault.md): A hole outlasted its fault

## Serving under load and faults

[Taking turns](../taking-turns.md) replaced the detours and the fixed rates of copying that earlier entries describe.

- [H1](H1-repeated-long-text.md): A long text that repeats aborted idle nodes
- [H2](H2-filter-freezes-node.md): A short filter froze a node
- [H8](H8-work-aborts-a-node.md): Ordinary work aborted a node
- [H9](H9-one-request-aborts-node.md): One request within the limits aborted a node
- [H15](H15-unequal-shares.md): One client or one table took more than its share
- [H16](H16-simulated-schedules-fail.md): Simulated serving schedules miss their bounds
- [H17](H17-limits-of-memory-and-disk.md): Stated limits of memory and disk did not hold
- [H22](H22-hung-cache-disk.md): One node's hung cache disk failed the other nodes' heavy queries
- [H37](H37-paused-batch-holds-the-lane.md): A batch whose reader paused kept its places in the bulk lane
- [H38](H38-hung-disk-holds-versions-back.md): One node's hung cache disk failed `at_least` on all nodes, and that node outlived SIGTERM
- [H60](H60-copies-starve-queries.md): A joining node's copies failed queries while the store throttled
- [H64](H64-a-job-that-two-tables-want.md): A node stopped warming up when two tables wanted the same part
- [H67](H67-a-stuck-node-in-a-starting-cluster.md): A node without the catalog held up a cluster that was starting
- [H68](H68-copies-overload-their-senders.md): Copies from peers overload the nodes that send them
- [H70](H70-overload-breeds-copies.md): An overloaded cluster copied more
- [H71](H71-a-node-with-a-mistyped-catalog-is-ready.md): A node with a mistyped catalog name is ready
- [H74](H74-three-schedules-miss-their-bounds.md): Three simulated clusters refuse too much or recover late (**open**)
- [H80](H80-long-texts-and-pictures-aborted-nodes.md): Long texts and waiting pictures aborted nodes
- [H81](H81-costly-queries-keep-their-turns.md): Costly queries in the light lane stopped all other clients
- [H82](H82-refusals-while-the-second-owner-idles.md): Queries were refused while the second owner idled
- [H83](H83-refusals-after-a-lost-zone-or-a-rollout.md): Refusals after a lost zone or a rollout (**open**)
- [H84](H84-readiness-and-unreadable-tables.md): One unreadable table kept nodes unready, and a failed mount made one ready
- [H120](H120-simulated-events-miss-their-bounds.md): With more seeds, some simulated events miss their bounds
- [H121](H121-an-owner-that-coordinates-all-queries.md): An owner that coordinates all queries refused some while the other had time
- [H130](H130-one-extreme-under-many-names.md): One extreme under many names aborts a node
- [H131](H131-a-mine-waits-behind-another-clients.md): A small `mine` waits behind another client's large ones
- [H133](H133-a-large-mine-starves.md): A large `mine` starves
- [H135](H135-a-long-aggregate-killed-nodes.md): One long aggregate killed every node
- [H136](H136-nested-subqueries-aborted-a-node.md): Nested subqueries aborted a node
- [H145](H145-other-programs-starve-heavy-queries.md): Other programs starve heavy queries (**open**)
- [H150](H150-one-coordinator-swamps-the-owners-in-turn.md): One coordinator refuses some queries while both owners have time
- [H167](H167-a-compaction-fills-the-cores.md): A compaction fills the cores at the user's rates
- [H830](H830-calls-taken-for-a-dropped-copy.md): A node read the store for a copy that it had just dropped
- [H831](H831-row-maps-dropped-while-served.md): A full disk dropped the row maps that queries were reading
- [H168](H168-a-lost-zone-fails-queries.md): A lost zone fails queries at half of the peak (**open**)
- [H370](H370-slow-refusals.md): An overload's refusals came late, and some answers too
- [H850](H850-a-former-owner-drops-a-busy-copy.md): A former owner dropped a copy that queries were using
- [H371](H371-empty-nodes-slow-queries.md): Nodes that start empty slow the cluster's queries (**open**)
- [H372](H372-an-overload-while-nodes-leave.md): An overload while nodes leave is borne worse than before (**open**)
- [H373](H373-many-nodes-collapse.md): Hundreds of nodes collapse at 800 queries a second (**open**)
- [H450](H450-slow-hosts-breed-third-copies.md): Slow hosts kept all nodes making third copies
- [H451](H451-a-commit-while-a-cluster-shrinks.md): A commit went ahead cold while a cluster shrank to its home
- [H452](H452-one-freak-cell-costs-seconds.md): One freak cell sent a query through a billion rows
- [H453](H453-growth-moves-a-tenth-of-the-index.md): Growth moves a tenth of the index at once
- [H454](H454-a-lost-zone-at-a-billion-rows.md): A lost zone collapses the service at a billion rows (**open**)
- [H792](H792-shared-trouble-makes-all-nodes-unready.md): Trouble that all nodes share made them all unready
- [H456](H456-short-vectors-on-billions-of-rows.md): On billions of short vectors, some queries go through the whole table
- [H540](H540-a-change-of-members-moves-more-of-a-grown-table.md): A change of members moves more of a table that has grown (**open**)
- [B8](B8-dead-planner-and-unready-nodes.md): All nodes were unready after an outage of the store, and a wanted version waited for a dead planner
- [B25](B25-idle-table-kept-the-disk.md): An idle table kept the disk from one in use
- [B27](B27-status-hides-refusal.md): The status of a refused table showed no error
- [B30](B30-ready-without-proof.md): A restarted node was ready before it could answer
- [B94](B94-a-purge-in-the-background.md): A purge in the background ends a process under a limit on addresses
- [B96](B96-a-starved-home-gets-no-replicas.md): A table on starved nodes got no replicas
- [B102](B102-a-panic-while-stopping.md): A stopping node could log a panic
- [B195](B195-the-greedy-client-is-not-named.md): `lakepin queries` does not name the greedy client
- [H401](H401-a-lost-node-that-leaves.md): Placement panicked when a lost node was heard of again while it left
- [H621](H621-bursts-on-a-billion-rows.md): Bursts on a billion rows (**open**)
- [H622](H622-cheap-queries-stop-refusals.md): Cheap look-ups switched off the refusals
- [H623](H623-lateness-makes-more-work.md): Lateness made more work (**open**)
- [H624](H624-long-searches-shut-the-lane.md): A few long searches shut the heavy lane, and a light query waited for a bulk one
- [H627](H627-growth-moves-old-segments.md): Growth moves old segments (**open**)
- [H628](H628-cold-queries-miss-the-target.md): Cold queries miss the target (**open**)
- [H763](H763-survivors-of-many-deaths.md): Survivors fail queries after most nodes are killed
- [B654](B654-a-node-without-peers-stays-ready.md): A node without peers stays ready
- [B656](B656-two-clients-one-series.md): Two clients one series
- [B765](B765-a-killed-node-comes-back-cold.md): A killed node comes back with a cold disk
- [H890](H890-a-ration-that-nothing-earns.md): A ration that nothing earns
- [H900](H900-a-lost-peer-is-forgotten.md): A node kept forgetting that a peer was lost

## Catalogs and stores

- [L2](L2-pooler-drops-table.md): Behind PgBouncer, a read dropped the user's table
- [W35](W35-several-postgres-hosts.md): Of several PostgreSQL hosts, the last was used
- [H6](H6-failure-taken-for-a-verdict.md): A failed look hid or dropped tables and files
- [H18](H18-waiting-statements-pile-up.md): A lock on `iceberg_tables` made lakepin use up PostgreSQL's connections
- [H19](H19-google-state-stored-again.md): On Google's store, indexing stopped once the state was stored again
- [H20](H20-failed-token-fetch-shuts-index.md): One failed fetch of the process's own token shut the index for five minutes
- [H26](H26-connections-and-turns-add-up.md): Idle nodes held all of PostgreSQL's connections, and turns on SQLite added up
- [H27](H27-silent-connections-leak.md): Silent PostgreSQL connections leaked from the pool
- [H49](H49-pause-inside-a-sqlite-statement.md): A paused node or indexer locked SQLite's writers out
- [H59](H59-nodes-keep-a-stalled-catalog-down.md): A large cluster keeps a stalled catalog down
- [H87](H87-denied-reads.md): A 403 or a missing bucket counted as a missing file
- [H90](H90-rotated-keys.md): A REST catalog's new keys were used only after five minutes
- [H109](H109-a-deleted-bucket-stopped-other-tables.md): A deleted bucket stopped what did not need it
- [H165](H165-a-deleted-earlier-bucket-stopped-the-index.md): A table whose earlier bucket was deleted got no index
- [H166](H166-intermediates-that-only-libpq-checks.md): Some fit chains of a PostgreSQL server are refused
- [B9](B9-redirects-metastores-and-keys.md): Redirects, a silent metastore, expired keys and slow discovery
- [B10](B10-metastore-entry-grows.md): The metastore's entry grew for ever
- [B16](B16-azure-deletes-not-retried.md): Deletes on Azure were never retried
- [B17](B17-old-certificate-and-lost-probe.md): A version 1 certificate, and `doctor` after a lost reply
- [B23](B23-ca-bundle-ignored.md): `AWS_CA_BUNDLE` was ignored
- [B32](B32-postgres-uri-without-host.md): A PostgreSQL URI with a login and no host was refused
- [B46](B46-a-corrupt-data-file-said-retry.md): A corrupt data file was blamed on the store
- [B56](B56-a-delete-that-timed-out.md): One 408 on a delete failed `index drop`
- [B61](B61-renewed-postgres-certificates.md): Renewed PostgreSQL certificates were never read
- [B62](B62-a-restored-file-stays-corrupt.md): A sound file stayed corrupt after a damaged first read
- [B76](B76-a-table-is-listed-for-each-spelling.md): A table was listed once for each spelling
- [B78](B78-two-first-writers-on-postgres.md): Two first writers on an empty PostgreSQL catalog failed
- [B80](B80-a-pinned-authority-is-refused.md): A pinned server certificate with `CA:TRUE` was refused
- [B158](B158-certificates-that-libpq-takes.md): `sslmode=require` refused certificates that libpq takes
- [H761](H761-a-quiet-node-has-expired-keys.md): A quiet node has only expired keys when the catalog fails
- [B767](B767-vended-keys-capture-a-longer-name.md): Vended keys capture a folder with a longer name
- [H922](H922-a-name-kept-its-former-tables-keys.md): A name kept the keys of its former table
- [H931](H931-readers-lock-out-commands-on-google.md): On Google's store, a few cursors locked out commands

## Access and secrets

- [S1](S1-writer-serves-any-file.md): By default, a table's writer could have any Parquet file served
- [S2](S2-failed-look-opens-rows.md): One failed look opened another team's rows
- [S3](S3-nodes-miss-a-handover.md): Nodes that did not watch the catalog never learnt of a handover
- [S4](S4-policy-misses-files.md): The policy missed a table's files outside its current folder
- [S5](S5-blank-token.md): A token of only white space let anyone in
- [S6](S6-withdrawn-key-passes.md): A withdrawn key passed after five minutes
- [S7](S7-secrets-in-output.md): Secrets reached logs and query clients
- [S8](S8-azure-spelling-passes-policy.md): On Azure, a location without the account passed the policy
- [S9](S9-copy-under-the-old-name.md): A copy under a table's old name counted as the original
- [S10](S10-moved-copy-passes-policy.md): A moved copy read another team's table
- [S11](S11-metadata-path-widens-folder.md): One property widened a table's own folder
- [S12](S12-export-permissions-and-url-password.md): An export opened a private file, and Python's errors showed a password
- [S13](S13-one-refusal-opens-rows.md): One refusal at a process's start opened another team's rows
- [S14](S14-new-rule-opens-a-copy.md): A new rule of the policy opened another team's rows for some seconds
- [S15](S15-postgres-trusted-any-authority.md): PostgreSQL's server was verified less than its URI asked
- [S16](S16-the-page-kept-anothers-rows.md): The web page kept the previous user's rows
- [S17](S17-a-leaf-vouches-for-others.md): A leaf in `sslrootcert` vouched for other certificates
- [S18](S18-an-unlisted-table-was-no-neighbour.md): A table that no listing showed was open to another team
- [S19](S19-read-restrictions-were-ignored.md): A catalog's row filters and masks were ignored
- [S30](S30-a-forged-record-reaches-another-index.md): A forged record reached another table's index
- [S31](S31-copy-of-many-partitions.md): A refused copy of over 32 partitions gave another team's values
- [S32](S32-batch-between-two-policies.md): A running batch read what neither policy allowed
- [S33](S33-masks.md): A mask was missed, and ended the guard on a table's files
- [S34](S34-a-prompt-fetches-addresses.md): A prompt made the shipped encoder fetch addresses and files
- [S35](S35-the-encoders-key-leaks.md): The encoder's key reached a proxy or a client
- [S36](S36-listed-certificates-and-aliases.md): A listed certificate passed for any host, and a bucket's alias passed the policy
- [S37](S37-refusals-and-the-access-log.md): A refusal named another team's table, and a refused subquery was not logged
- [S44](S44-an-unfit-root-vouched-for-postgresql.md): An expired root vouched for a PostgreSQL server
- [S45](S45-an-intermediate-passed-for-a-root.md): Chains that libpq refuses vouched for a PostgreSQL server
- [S46](S46-a-new-key-under-an-old-id.md): A new key under an old `kid` was refused for minutes
- [S47](S47-a-table-chose-its-own-folder.md): Whoever could move a table could have other files served
- [H21](H21-hung-provider-locks-out.md): A hung identity provider locked out short deadlines
- [H28](H28-namesake-shuts-table.md): Under a policy, a namesake shut an honest table
- [H29](H29-write-path-shuts-table.md): One team can shut another's table
- [H30](H30-moved-table-loses-index.md): Under a policy, a moved table could not reach its index
- [H51](H51-a-capital-letter-shuts-a-table.md): Under a policy, one search with a capital letter shut a Hive table
- [B18](B18-new-key-refused.md): A provider's new key got a final 401 for 5 s
- [B22](B22-hang-up-leaves-no-access-line.md): A request whose client hung up left no access line
- [B72](B72-a-hangup-leaves-secrets.md): SIGHUP left the cluster's file of secrets
- [B189](B189-tokens-without-a-key-id-failed-after-a-rotation.md): Tokens without `kid` were refused after a rotation
- [S610](S610-restore-accepts-a-folder-again.md): Restore accepts a folder again
- [S614](S614-output-ignores-the-catalogs-store.md): `--output` ignored the catalog's store
- [B927](B927-the-policies-reach-a-namespaces-indexes.md): The example policies reach all of a namespace's indexes

## The command line and the Python client

- [L8](L8-export-through-link.md): A failed export through a link destroyed the earlier file
- [L16](L16-stray-variable-turns-flag-on.md): A stray variable released a kept tag
- [L41](L41-saved-hits-swap-their-columns.md): Hits that were saved to another table swapped their columns
- [L53](L53-a-refused-keep-has-already-overwritten.md): A refused `--keep` had already overwritten the kept export
- [W15](W15-batch-drops-filter-and-rounds-ids.md): A batch dropped a filter, and rounded ids
- [W16](W16-client-goes-back-after-batch.md): The Python client went back after a batch
- [W21](W21-untrue-reports-of-health.md): `verify` and `doctor` passed indexes that were wrong or refused every query
- [W23](W23-batch-csv-loses-rows.md): A batch's CSV lost rows silently
- [W34](W34-parenthesis-undoes-shared-filter.md): A stray parenthesis undid a batch's shared filter
- [W44](W44-keep-overrode-a-batchs-snapshots.md): `--keep` overrode the snapshots that a batch's lines named
- [W53](W53-csv-keys-were-trimmed.md): A key from CSV picked another row
- [W83](W83-forked-workers-share-a-socket.md): Forked workers got each other's rows
- [W87](W87-a-batch-file-loses-its-queries.md): A batch file lost its later queries
- [W98](W98-a-null-of-pandas-became-a-key.md): A null of pandas became the key `nan`
- [W147](W147-in-a-batch-an-empty-filter.md): In a batch, a blank filter switched the other filter off
- [W149](W149-pythons-subqueries-go-back-to-older.md): Python's subqueries went back, and an export's query followed its branch
- [W152](W152-turned-pictures-and-null-labels.md): Pictures were turned or blank, and a null label became a number
- [W152b](W152b-an-upright-photo-was-turned-again.md): A Pillow photo that was already upright was turned again
- [W173](W173-bounds-that-left-out-row-groups.md): `to_iceberg` recorded bounds that left out whole row groups
- [W195](W195-python-goes-back-to-a-rolled-back-snapshot.md): Python goes back to a rolled-back snapshot
- [W211](W211-python-goes-back-to-rolled-back-rows.md): Python went back to rolled-back rows after it had seen the rollback
- [W215](W215-python-goes-back-past-a-standing-snapshot.md): After a rollback, Python went back past a snapshot that still stood
- [W223](W223-a-table-of-examples-was-read-again.md): Python read a table of examples anew for each request
- [W227](W227-variables-change-commands.md): A variable changed a query or a definition
- [W261](W261-clients-ignored-arguments.md): The clients ignored some arguments
- [H14](H14-python-client-stuck.md): A Python client failed every search for good
- [H32](H32-short-timeout-after-a-swap.md): A Python client with a short timeout never followed a new table
- [H52](H52-a-body-that-ends-early.md): Python raised `ValueError` if a proxy ended a batch's body early
- [H91](H91-pythons-own-at-least-fails-queries.md): Python's own `at_least` failed queries in outages
- [H92](H92-damaged-pictures-fail-a-batch.md): Two damaged pictures failed a whole batch
- [H155](H155-python-batch-fails-after-a-rollback.md): Right after a rollback, Python's `batch` and `mine` raised `SnapshotAbandoned`
- [H156](H156-strict-staleness-fails-on-a-busy-table.md): On a busy table, Python's calls with a small `max_staleness_ms` failed
- [H157](H157-an-old-rollback-ends-stale-queries.md): A Python client that learnt of an old rollback was refused while the index was behind
- [H158](H158-a-slow-catalog-keeps-python-on-a-rollback.md): With a slow catalog, Python could not get past a rollback
- [H159](H159-pythons-own-staleness-fails-long-calls.md): Python's own `max_staleness_ms` failed `batch` and `mine`
- [B13](B13-tokens-and-tls-in-clients.md): The clients mishandled tokens and TLS
- [B15](B15-restart-depends-on-environment.md): A cluster's restart command depended on the environment
- [B20](B20-verify-outlives-its-version.md): A long `verify` called a sound index damaged
- [B40](B40-hits-and-keys-as-examples.md): Hits and keys were refused or misread as examples
- [B41](B41-small-faults-of-exports.md): Small faults of exports
- [B42](B42-lists-of-urls.md): Lists of URLs
- [B49](B49-status-of-a-lost-root.md): `index status` failed when the current root was lost
- [B54](B54-small-faults-of-the-commands.md): Three small faults of the commands
- [B64](B64-python-answered-500.md): Python showed `corrupt_file` as "answered 500"
- [B65](B65-export-under-a-long-name.md): Python's export failed for a long file name
- [B69](B69-verify-beside-expiry.md): `verify` failed if its snapshot expired while it ran
- [B73](B73-all-pages-of-wide-rows.md): Python's `all_pages` failed on wide rows
- [B74](B74-a-binary-key-in-csv.md): The shell's own CSV is no batch by a binary key
- [B82](B82-inputs-of-a-batch.md): Python's `batch` raised raw exceptions, and an empty batch had no columns
- [B83](B83-types-from-openapi.md): TypeScript types from the OpenAPI description failed to compile
- [B90](B90-verify-judged-by-one-query.md): `verify` failed a sound index on one query
- [B97](B97-a-part-of-verify-outlives-its-version.md): `verify --part` calls a sound index damaged
- [B122](B122-pythons-pages-fails-once-the-side.md): Python's `pages` failed once the side table was written
- [B128](B128-group-by-refuses-a-time-plus.md): Small faults of groups and the clients
- [B130](B130-infinite-times-could-not-be-saved.md): `to_iceberg` could not save an infinite time
- [B133](B133-groups-change-their-types.md): Groups changed their types
- [B134](B134-pandas-and-lists-of-uuids.md): `to_pandas()` failed for a list of UUIDs
- [B155](B155-static-models-refused-prompts.md): The shipped encoder refused every prompt for a static model
- [B180](B180-a-long-request-cannot-be-saved-on-hive.md): A set with a long request cannot be saved on Hive
- [B185](B185-to-iceberg-refused-a-null-struct.md): `to_iceberg` refused a null struct with required fields
- [B213](B213-a-deep-rollback-outlasts-pythons-timeout.md): After a deep rollback, a Python call outlasted its timeout
- [B221](B221-a-short-timeout-cut-the-first-try.md): Python's `timeout_s` cut the first try's deadline
- [B223](B223-pythons-repeat-of-wide-rows.md): Python's `repeat` raised `TooLarge` on an export that the command repeats
- [B224](B224-wide-later-pages-of-the-commands-batch.md): `--batch --all` failed on wide later pages
- [B229](B229-clients-could-not-name-themselves.md): Neither client could name itself
- [B230](B230-misleading-messages.md): Messages that misled
- [B261](B261-csv-changed-text.md): CSV could not give text as it is
- [W604](W604-a-tag-read-as-a-time.md): A tag that was named after a day was read as a time
- [W751](W751-a-batch-wrote-hits-for-groups.md): A batch wrote hits in place of its groups
- [B651](B651-followers-end.md): Followers ended, or could not start
- [B754](B754-a-follower-encoded-its-prompt-again.md): A follower encoded its prompt every second
- [B755](B755-a-variant-was-saved-as-a-struct.md): `to_iceberg` saved a variant as a struct
- [B756](B756-batch-key-refused-a-quoted-name.md): `--batch-key` refused a quoted name
- [B768](B768-verify-and-two-lengths.md): `verify` failed on a column with vectors of two lengths
- [B954](B954-variants-lose-their-annotation.md): Parquet exports write a variant as a plain struct (**open**)

## The web page

- [W22](W22-page-shows-another-search.md): The web page showed or saved something else than it named
- [W31](W31-copy-names-a-tag-with-another-index.md): The page's copies named a tag with another index
- [W47](W47-facet-of-infinite-times.md): The web page's facet of infinite times found no rows
- [W75](W75-a-link-changes-with-the-index.md): A copied link showed other hits after an alter or a rename
- [W125](W125-the-page-forgets-its-labels.md): The page forgot which labels a subquery had read
- [B11](B11-page-loses-marks-and-words.md): The web page lost marks, words and fusion
- [B14](B14-sign-in-loses-text.md): Signing in again lost unsent text
- [B29](B29-page-and-other-snapshots.md): The page missed newer snapshots, and failed on older ones
- [B75](B75-the-form-and-a-tags-columns.md): The page's form offered today's columns for a tag
- [B85](B85-clicks-that-missed.md): Clicks on the web page that missed, and missing hints
- [B131](B131-the-web-page-can-search-a.md): Seven faults of the web page
- [B220](B220-the-pages-csv-held-base64.md): The web page's CSV held binary values in Base64
- [B232](B232-the-web-page-hid-its-errors.md): The web page hid an error, or gave no hint
- [W607](W607-the-pages-csv.md): The web page's CSV differed from the command's
- [B660](B660-controls-of-the-page.md): Controls of the web page could not work, and its errors marked the wrong box
- [B752](B752-a-video-opened-at-another-time.md): The web page opened a video at another time
- [B753](B753-signing-in-had-dead-ends.md): Signing in on the web page had two dead ends
- [B925](B925-joined-values-outlasted-their-account.md): Joined values stayed on show for another account
- [W924](W924-a-facet-bound-to-half-of-an-or.md): A click on a facet narrowed only half of an `OR`

## Recipes

The recipes that rewrote a table through PyIceberg [were deleted](../recipes.md), with their tests. An engine's SQL now makes the change.

- [L6](L6-duplicate-recipe-deletes-last-copy.md): The recipe for near-duplicates deleted rows that should stay
- [L22](L22-duplicate-recipe-beside-a-writer.md): The recipe for near-duplicates deleted the last copies beside a writer
- [L25](L25-recipes-changed-other-values.md): Two recipes changed values that they should have left alone
- [L38](L38-duplicate-recipe-after-a-rename.md): `drop_duplicates` read the old schema after a rename
- [L50](L50-a-recipe-brings-deleted-rows-back.md): The recipe for near-duplicates brought deleted rows back
- [L50b](L50b-a-spent-delete-file-stopped-the-recipes.md): The recipes still refused a table after the compaction that they asked for
- [L51](L51-a-recipe-takes-dot-for-a-distance.md): The recipe for near-duplicates took an inner product for a distance
- [L62](L62-a-lost-reply-destroyed-the-head.md): One lost reply made the recipe for near-duplicates destroy the table's head
- [L63](L63-recipes-changed-far-times.md): The recipes changed the far times of imported files
- [L71](L71-a-new-model-erased-a-renamed-column.md): The recipe for a new model erased a renamed column
- [L72](L72-rows-under-wrong-partitions.md): The recipe for near-duplicates filed rows under wrong partition values
- [L83](L83-bounds-without-nan-made-spark-delete-rows.md): After a recipe or `to_iceberg`, Spark's `DELETE` removed rows with NaN
- [W18](W18-recipes-miss-duplicates.md): The recipes missed duplicates, and chose another default column
- [W46](W46-new-model-metric.md): The recipe for a new model changed the metric
- [L616](L616-recipe-deletes-a-last-copy.md): The recipe for duplicates deleted a last copy beside another job

## Upgrades

- [L13](L13-alter-beside-an-old-indexer.md): A new command beside an indexer of 0.1.0 stopped the nodes
- [L18](L18-backup-takes-index-at-upgrade.md): At the upgrade, a backup of the same name took the index
- [L21](L21-format-3-knows-every-address.md): An index of 0.3.0 stayed open to every clone on its server
- [L44](L44-a-rebuilt-tag-loses-a-nameless-column.md): A tag from release 0.1.0 lost a column when it was built again
- [L59](L59-an-upgraded-index-is-lost.md): An upgraded index was lost to a restore or a lost registry
- [W5](W5-upgrade-keeps-wrong-rows.md): An upgraded index kept its wrong rows
- [W36](W36-forgotten-definition-in-the-rebuild.md): The rebuild gave a tag of 0.1.0 a later definition
- [W62](W62-forgotten-definition-at-a-repair.md): A tag of 0.1.0 changed its definition at a repair after the upgrade
- [W63](W63-backup-from-before-the-upgrade.md): A backup from before the upgrade brought a tag back with another definition
- [W68](W68-root-of-format-1-lost-before-the-rebuild.md): A root of 0.1.0 that was lost before the rebuild took its definition along
- [W96](W96-a-rebuild-of-format-1-left-halfway.md): A rebuild of format 1 that was left halfway changes a definition
- [W122](W122-two-tags-of-0.4.0-share-a-mark.md): A restored tag of release 0.4.0 gets the definition of a later one
- [H33](H33-command-stops-old-indexers.md): A new command stopped the indexers of 0.3.0
- [H42](H42-old-indexers-stall-the-new.md): Indexers of 0.3.0 that still ran took the table offline
- [H55](H55-replace-spans-the-upgrade.md): A replace that spanned the upgrade ended the index
- [H62](H62-a-lone-node-takes-the-whole-table.md): The first node of a new release took the whole table
- [H88](H88-an-upgrade-beside-old-indexers.md): An upgrade beside old indexers
- [H93](H93-the-log-of-format-5-is-unreadable.md): An upgrade from bfd5146d could not read the log, or its peers' calls
- [H94](H94-indexers-of-two-builds-share-work.md): Indexers of two builds shared their work
- [B36](B36-old-search-fails-on-new-nodes.md): Every `lakepin search` of 0.3.0 failed on new nodes
- [B71](B71-create-of-0.1.0-again.md): The `index create` of 0.1.0 could not be run again
- [B98](B98-an-upgrade-hides-the-index.md): A table has no index for a moment while it is upgraded
- [B157](B157-as-of-after-an-upgrade.md): `as_of` was refused after an upgrade
- [B162](B162-an-upgrade-refuses-a-tag.md): An upgrade refused a tag that was served before
- [B179](B179-an-alter-during-the-upgrade-works-twice.md): An alter during the upgrade does its work twice
- [B520](B520-a-waiting-choice-is-denied.md): `bind` and `doctor` denied a choice that waited for the upgrade
- [W613](W613-upgrade-does-not-keep-a-tag.md): Upgrade does not keep a tag
- [H632](H632-create-on-a-copy-stops-the-original.md): Create on a copy stops the original

## The docs and the tests

- [B12](B12-documents-contradict.md): The documents contradicted each other
- [B92](B92-limits-on-work-gave-way.md): Tests' limits on the work of vector search gave way
- [B103](B103-nodes-copy-too-little-from-peers.md): Nodes seemed to copy too little from their peers (a fault of the tests)
- [B104](B104-the-watchers-do-not-return.md): The catalog's three watchers seemed not to return (a fault of the test)
- [B129](B129-the-docs-contradict-themselves-in-places.md): The docs contradicted themselves, and had lost warnings
- [B171](B171-history-refused-a-skipped-directory.md): The history's checker refused a skipped directory
- [B186](B186-the-docs-did-not-say-that-a-default-column-stays.md): The docs did not say that a default column stays first
- [B222](B222-a-file-of-groups-records-no-query.md): The docs said that a Parquet file of groups records its query
- [B231](B231-an-expected-failure-accepts-any-failure.md): An expected failure accepts nearly any failure
- [B400](B400-one-missed-row-failed-a-history.md): One missed row could fail a history (a fault of the tests)
- [B521](B521-a-hold-of-a-second-needs-a-quick-machine.md): The upheavals' last step needed a quick machine (a fault of the test)
- [B661](B661-eased-fault-tests.md): Eased fault tests (**open**)
- [B662](B662-untrue-documents.md): Untrue documents
