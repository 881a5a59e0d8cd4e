//! Goes over a catalog one request at a time, where a whole listing would take hundreds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::TableName;

/// The top level and the namespaces that hold indexed tables are where new tables are likeliest.
/// Together they get about one request in this many.
const LIKELY_SHARE: usize = 4;

/// One request.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Errand {
    ListNamespaces(Vec<String>),
    ListTables(Vec<String>),
    Load(TableName),
}

impl Errand {
    pub fn namespace(&self) -> &[String] {
        match self {
            Self::ListNamespaces(namespace) | Self::ListTables(namespace) => namespace,
            Self::Load(name) => &name.namespace,
        }
    }
}

pub(super) struct Survey {
    namespaces: BTreeSet<Vec<String>>,
    /// The turn at which each errand was last run or, failing that, first known.
    last_turns: BTreeMap<Errand, usize>,
    turn: usize,
    turn_at: Instant,
}

impl Default for Survey {
    fn default() -> Self {
        let (namespaces, last_turns) = Default::default();
        Self { namespaces, last_turns, turn: 0, turn_at: Instant::now() }
    }
}

impl Survey {
    /// The errand that is most overdue, if `spacing` has passed since the last. `tables` are the
    /// known ones, each with whether it is indexed. The listings that are `owed` have never
    /// succeeded, and so are as likely to find a table as any.
    pub fn next<'a>(
        &mut self,
        tables: impl Iterator<Item = (&'a TableName, bool)>,
        owed: impl Iterator<Item = &'a Errand>,
        spacing: Duration,
    ) -> Option<Errand> {
        if self.turn_at.elapsed() < spacing {
            return None;
        }
        self.turn_at = (self.turn_at + spacing).max(Instant::now() - spacing);
        let mut likely = BTreeSet::from([Errand::ListNamespaces(Vec::new())]);
        likely.extend(owed.cloned());
        let mut errands = likely.clone();
        let mut namespaces = self.namespaces.clone();
        for (name, is_indexed) in tables {
            namespaces.insert(name.namespace.clone());
            match is_indexed {
                true => likely.insert(Errand::ListTables(name.namespace.clone())),
                false => errands.insert(Errand::Load(name.clone())),
            };
        }
        for namespace in namespaces {
            errands.insert(Errand::ListTables(namespace.clone()));
            errands.insert(Errand::ListNamespaces(namespace));
        }
        let likely_weight = 2 * errands.len() / (LIKELY_SHARE * likely.len());
        let weight = |errand: &Errand| match errand {
            _ if likely.contains(errand) => likely_weight.max(4),
            Errand::ListTables(_) => 4,
            _ => 1,
        };
        let last_turn = |errand: Errand| {
            // The first listing of the top level brings the empty namespaces, which are not new.
            let is_news = self.turn > 1 && matches!(errand, Errand::ListTables(_));
            let last_turn = self.last_turns.get(&errand).copied();
            (errand, last_turn.unwrap_or(if is_news { 0 } else { self.turn }))
        };
        self.last_turns = errands.into_iter().map(last_turn).collect();
        self.turn += 1;
        let turn = self.turn;
        let overdue = self.last_turns.iter_mut().rev();
        let (errand, last) =
            overdue.max_by_key(|(errand, last)| (turn - **last) * weight(errand))?;
        *last = turn;
        Some(errand.clone())
    }

    /// Takes in the namespaces that lie directly in `parent`.
    pub fn take_children(&mut self, parent: &[String], children: Vec<Vec<String>>) {
        let is_child = |known: &Vec<String>| known.split_last().is_some_and(|(_, of)| of == parent);
        self.namespaces.retain(|known| !is_child(known));
        self.namespaces.extend(children);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_errand_gets_its_turn_and_the_likely_ones_get_many() {
        let names: Vec<TableName> = (0..100).map(|n| format!("n{n}.t").parse().unwrap()).collect();
        let (mut survey, mut runs) = (Survey::default(), BTreeMap::<_, usize>::new());
        for _ in 0..3000 {
            tokio::time::advance(Duration::from_millis(500)).await;
            let tables = names.iter().map(|name| (name, *name == names[7]));
            if let Some(errand) = survey.next(tables, [].iter(), Duration::from_secs(1)) {
                *runs.entry(errand).or_default() += 1;
            }
        }
        assert_eq!((runs.values().sum::<usize>(), runs.len()), (1500, 1 + 200 + 99));
        assert!(runs[&Errand::ListTables(vec!["n7".into()])] > 50, "{runs:?}");
        assert!(runs[&Errand::ListTables(vec!["n8".into()])] >= 4, "{runs:?}");
    }
}
