//! The promises, all of which are made to the tables of the real catalog.

use std::sync::Arc;

use lakepin_version::{IndexLookup, Registration};

use self::Promise::*;
use crate::events::{Event, Kind};
use crate::rules::Rules;
use crate::world::{ELSEWHERE, Table, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A table with neither the name nor the stamp of an index does not get it.
    StrangerGetsNothing,
    /// A copy does not have the index while its original stands.
    OriginalGoesFirst,
    /// While the registry lasts, nothing undoes an alter, a drop, or a bind of one index in place of another.
    DecisionsLast,
    /// A table that bears its own index's stamp is never served by another.
    OwnStampHolds,
    /// Without copies, a table is served while it has its stamp or its binding.
    ServedWithoutCopies,
    /// One bind ends any refusal.
    BindEndsRefusal,
    /// A clone at another address changes nothing. Only an index that it has declared itself, and that
    /// a `bind` took from it, is its own again once the registry has lost that `bind`. After such a loss,
    /// it also serves a table of its name that has neither an index nor a stamp, as one without commits does.
    CloneElsewhereChangesNothing,
    /// An index whose record is up to date outlives the registry. But a record may be forged, so it takes
    /// no index that a restored registry withholds from its table.
    RecordOutlivesRegistry,
    /// While the registry lasts, a kept snapshot keeps its definition.
    KeptDefinitionsLast,
    /// A command on a copy leaves its original alone.
    CopyCannotDecide,
    /// An outdated clone at the same address can neither alter nor drop.
    OutdatedCloneCannotDecide,
    /// No indexer takes an index from its table, or gives it to an outdated copy.
    IndexerTakesNothing,
    /// A replace, a move or the loss of a folder changes nothing for a stamped table.
    StampOutlivesUpheavals,
}

/// A table of the real catalog, and the index that serves it.
pub type Answer<'a> = (&'a Table, Option<Arc<Registration>>);
type Moment<'a> = (&'a World, &'a [Answer<'a>]);

pub fn answers(rules: Rules, world: &World) -> Vec<Answer<'_>> {
    let answer = |table| match rules.verdict(&world.store, &world.catalogs[0], table) {
        IndexLookup::Served(index, _) => (table, Some(index)),
        _ => (table, None),
    };
    world.catalogs[0].tables().map(answer).collect()
}

pub fn broken_by(event: Event, (before, old): Moment, (after, new): Moment) -> Vec<Promise> {
    let mut broken = Broken::default();
    new.iter().for_each(|(table, index)| broken.check_state(after, table, index.as_deref()));
    if let Kind::Bind(_) = event.kind {
        let is_served =
            new.iter().any(|(it, index)| Some(it.name) == event.table && index.is_some());
        broken.require(BindEndsRefusal, is_served);
    }
    for (table, index) in old {
        let is_same = |it: &Table| (it.identity, it.name) == (table.identity, table.name);
        let Some((_, later)) = new.iter().find(|(it, _)| is_same(it)) else { continue };
        match (index, later) {
            (None, None) => {}
            (Some(index), Some(later)) if is_unchanged(index, later) => {}
            (Some(it), _) if before.truth.has_loss && before.truth.foreign.contains(&it.id) => {}
            (None, Some(it))
                if before.truth.has_loss
                    && after.truth.foreign.contains(&it.id)
                    && table.stamp.is_none() => {}
            _ if before.catalogs[event.at].address == ELSEWHERE => {
                broken.0.push(CloneElsewhereChangesNothing)
            }
            (Some(index), _) if !before.truth.has_loss => {
                broken.check_change((before, after), event, table, index, later.as_deref());
            }
            _ => {}
        }
    }
    broken.0
}

fn is_unchanged(old: &Registration, new: &Registration) -> bool {
    (old.id, &old.binding.name, old.latest().id) == (new.id, &new.binding.name, new.latest().id)
        && keeps_tags(old, new)
}

fn keeps_tags(old: &Registration, new: &Registration) -> bool {
    old.notes
        .all_tags()
        .all(|(name, note)| new.notes.tags_on(name, note.snapshot_id).any(|it| it == note))
}

#[derive(Default)]
struct Broken(Vec<Promise>);

impl Broken {
    fn require(&mut self, promise: Promise, holds: bool) {
        self.0.extend((!holds).then_some(promise));
    }

    fn check_state(&mut self, world: &World, table: &Table, index: Option<&Registration>) {
        let (real, truth) = (&world.catalogs[0], &world.truth);
        if let Some(index) = index {
            let has_name = |table: &Table| index.binding.has_name(table.name.full());
            self.require(StrangerGetsNothing, has_name(table) || table.stamp == Some(index.id));
            self.require(OriginalGoesFirst, has_name(table) || !real.tables().any(has_name));
            let is_confirmed = truth.confirmed.get(&index.id) == Some(&index.latest().id)
                && !truth.superseded.contains(&index.id);
            self.require(DecisionsLast, is_confirmed || truth.has_loss);
        }
        if !truth.has_loss
            && let Some(&own) = truth.owned.get(&table.identity)
            && index.is_none_or(|index| index.id != own)
        {
            let (binding, is_stamped) =
                (&world.store.registry.get(own).unwrap().binding, table.stamp == Some(own));
            let is_bound = binding.has_name(table.name.full()) && binding.has_address(real.address);
            let is_owed = is_stamped || (is_bound && truth.confirmed.len() == 1);
            self.require(OwnStampHolds, index.is_none() || !is_stamped);
            self.require(ServedWithoutCopies, truth.has_twins || !is_owed);
        }
    }

    /// `table` was served by `index`, and `event` has changed that.
    fn check_change(
        &mut self,
        (before, after): (&World, &World),
        event: Event,
        table: &Table,
        index: &Registration,
        later: Option<&Registration>,
    ) {
        let actor =
            event.table.and_then(|name| before.catalogs[event.at].load(name)).unwrap_or(table);
        let is_bound = index.binding.has_name(table.name.full());
        let is_fresh = before.store.has_newest(index.id, actor);
        match event.kind {
            Kind::LoseRegistry | Kind::RestoreStore => {
                let is_recorded = table.record.as_ref().is_some_and(|record| *record.0 == *index);
                let is_withheld = after.store.registry.get(index.id).is_some_and(|stored| {
                    let has_name = |it: &Table| stored.binding.has_name(it.name.full());
                    let is_free = stored.is_live()
                        && stored.binding.name.is_some()
                        && !after.catalogs[0].tables().any(has_name);
                    !has_name(table) && !is_free
                });
                let is_owed = is_bound && is_recorded && !is_withheld;
                return self.require(RecordOutlivesRegistry, !is_owed);
            }
            Kind::Alter | Kind::DropIndex if event.at == 0 => {
                self.require(CopyCannotDecide, actor == table || !is_bound);
            }
            Kind::Alter | Kind::DropIndex => {
                // Such a clone can still move the bound name, by a command on an index of its own.
                let is_alike = later.is_some_and(|later| later.latest().id == index.latest().id);
                self.require(OutdatedCloneCannotDecide, is_fresh || is_alike);
            }
            Kind::Index if event.at == 0 => {
                let is_heir = is_fresh || index.binding.earlier_names.contains(actor.name.full());
                self.require(IndexerTakesNothing, !is_bound && is_heir);
            }
            Kind::Replace | Kind::MoveCatalog | Kind::LoseFolders => {
                self.require(StampOutlivesUpheavals, table.stamp != Some(index.id));
            }
            _ => {}
        }
        self.require(
            KeptDefinitionsLast,
            later.is_none_or(|it| it.id != index.id || keeps_tags(index, it)),
        );
    }
}
