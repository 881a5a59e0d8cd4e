//! The real rules, and mutants of them. A mutant falsifies what the rules see or what they say, so that
//! one of their conditions has no effect.

use lakepin_version::{IndexLookup, Right, Traces, look_up};

use crate::world::{ADDRESSES, Catalog, Store, Table};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    NameGoesFirst,
    NameCountsForNothing,
    NameCountsAtAnyAddress,
    BorrowerNeedsNoStamp,
    BorrowerNeedsNoVacancy,
    HeirMayLag,
    AnyAddressDecides,
    DeciderMayLag,
    RecordHealsNothing,
}

#[derive(Clone, Copy)]
pub struct Rules(pub Option<Flaw>);

impl Rules {
    pub fn verdict(self, store: &Store, catalog: &Catalog, table: &Table) -> IndexLookup {
        let ours = self.traces(store, table);
        let others = catalog.tables().filter(|other| other.name != table.name);
        let twins: Vec<_> = others.map(|other| self.traces(store, other)).collect();
        let at = |address| look_up(&store.registry, address, &ours, &twins);
        let stamped = |stamp| {
            look_up(&store.registry, catalog.address, &Traces { stamp, ..ours.clone() }, &twins)
        };
        let is_served = |verdict: &IndexLookup| matches!(verdict, IndexLookup::Served(..));
        let real = at(catalog.address);
        let flawed = match (self.0, &real) {
            (Some(Flaw::NameGoesFirst), _) => Some(stamped(None)).filter(is_served),
            (Some(Flaw::NameCountsForNothing), IndexLookup::Served(index, _)) => {
                (table.stamp != Some(index.id)).then_some(IndexLookup::Unindexed)
            }
            (Some(Flaw::NameCountsAtAnyAddress), IndexLookup::Unindexed) => {
                ADDRESSES.into_iter().map(at).find(is_served)
            }
            (Some(Flaw::BorrowerNeedsNoStamp), IndexLookup::Unindexed) => {
                store.registry.indexes().iter().map(|it| stamped(Some(it.id))).find(is_served)
            }
            _ => None,
        };
        let mut verdict = flawed.unwrap_or(real);
        if let IndexLookup::Served(index, Right::Follow { is_bound, has_newest }) = &mut verdict {
            match self.0 {
                Some(Flaw::AnyAddressDecides) => *is_bound = true,
                Some(Flaw::DeciderMayLag) => *has_newest = true,
                // These two must not weaken rule 4 as well.
                Some(Flaw::NameCountsAtAnyAddress) => {
                    *is_bound = index.binding.has_address(catalog.address)
                }
                Some(Flaw::HeirMayLag) => *has_newest = store.has_newest(index.id, table),
                _ => {}
            }
        }
        verdict
    }

    fn traces(self, store: &Store, table: &Table) -> Traces {
        let has = |flaw| self.0 == Some(flaw);
        let lags = store.newest.keys().copied().filter(|&index| !store.has_newest(index, table));
        Traces {
            name: table.name.full().clone(),
            stamp: table.stamp,
            record: table.record.clone().map(|it| it.0).filter(|_| !has(Flaw::RecordHealsNothing)),
            homes: Vec::new(),
            lags: lags.filter(|_| !has(Flaw::HeirMayLag)).collect(),
            is_spelling: has(Flaw::BorrowerNeedsNoVacancy),
        }
    }
}
