//! The versions that one round of the backfill is to build, and those that they can start from.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::Snapshot;
use lakepin_version::{Index, Lacking, VersionEntry, Versions};

use crate::demand::Urgency;
use crate::plan::gaps::{Gaps, Step};
use crate::plan::history::age_order;
use crate::plan::shape::{AppliedDefinition, is_same_schema};
use crate::planner::base::VersionTarget;
use crate::planner::left_out::LeftOut;
use crate::planner::load::{VersionLoader, sound_root};
use crate::planner::version::{Base, Sealed};
use crate::{Error, Result};

/// What the index lacked at one moment.
pub struct Round<'a> {
    index: &'a Index,
    versions: &'a Versions,
    /// The published versions that need no repair, oldest first.
    whole: Vec<VersionEntry>,
    /// By snapshot. One that wants several versions gets one a round.
    wanted: HashMap<i64, Wanted<'a>>,
    gaps: Gaps,
    /// Those of them that a tag or a branch names, oldest first.
    named: Vec<i64>,
    /// What it has built, which is not published yet.
    built: HashMap<i64, Base>,
}

#[derive(Clone, Copy)]
struct Wanted<'a> {
    snapshot: &'a Snapshot,
    lacking: Lacking<'a>,
    /// The version that it repairs.
    replaced: Option<VersionEntry>,
}

impl<'a> Round<'a> {
    /// One for the versions that `index` lacks, and for the `spoiled` ones among those `retained`.
    pub fn new(
        index: &'a Index,
        versions: &'a Versions,
        mut retained: Vec<VersionEntry>,
        spoiled: &HashSet<ObjectId>,
        left_alone: &HashSet<i64>,
    ) -> Self {
        let (table, metadata) = (&index.table, &index.table.metadata);
        let spoiled = retained.extract_if(.., |it| spoiled.contains(&it.root.id)).collect_vec();
        let repair = |old: VersionEntry| {
            let (snapshot_id, schema_id) = (old.snapshot_id?, Some(old.schema_id));
            let definition = index.known(old.definition).unwrap_or_else(|| index.definition());
            Some((Lacking { snapshot_id, definition, schema_id }, Some(old)))
        };
        let repairs = spoiled.into_iter().filter(|it| Some(*it) != index.state.current);
        let lacking = index.lacking(versions).into_iter().map(|lacking| (lacking, None));
        let want = |(lacking, replaced): (Lacking<'a>, _)| {
            let id = Some(lacking.snapshot_id).filter(|id| !left_alone.contains(id))?;
            Some((id, Wanted { snapshot: metadata.snapshot_by_id(id)?, lacking, replaced }))
        };
        let wanted: HashMap<_, _> =
            lacking.chain(repairs.filter_map(repair)).filter_map(want).collect();

        let by_age = wanted.values().map(|it| it.snapshot).sorted_by_key(|it| age_order(it));
        let links = by_age.map(|it| (it.snapshot_id(), it.parent_snapshot_id())).collect_vec();
        let appends = metadata.snapshots().filter(|it| it.summary().is_append);
        let appended_to = appends.filter_map(Snapshot::parent_snapshot_id);
        let gaps = Gaps::new(&links, appended_to.filter(|id| wanted.contains_key(id)).collect());
        let named: HashSet<_> = table.refs.values().map(|found| found.snapshot_id).collect();
        let named = links.iter().map(|(id, _)| *id).filter(|id| named.contains(id)).collect();
        Self { index, versions, whole: retained, wanted, gaps, named, built: HashMap::new() }
    }

    /// Whether a snapshot is among those that it is to build, and has no version yet.
    pub fn has_yet_to_build(&self, snapshot: i64) -> bool {
        self.wanted.contains_key(&snapshot) && !self.built.contains_key(&snapshot)
    }

    /// The step to the oldest of some `snapshots` that is still to come. The others can then go on from it.
    pub fn step_to_any(&mut self, snapshots: &[i64]) -> Option<Step> {
        let wanted = snapshots.iter().filter_map(|id| Some(self.wanted.get(id)?.snapshot));
        wanted.sorted_by_key(|it| age_order(it)).find_map(|it| self.gaps.step_to(it.snapshot_id()))
    }

    /// Up to so many steps that can be taken at once.
    pub fn next_steps(&mut self, most: usize) -> Vec<Step> {
        match std::iter::from_fn(|| self.named.pop()).find_map(|id| self.gaps.step_to(id)) {
            Some(step) => vec![step],
            None => self.gaps.next_steps(most),
        }
    }

    /// Takes the version that a step has led to.
    pub fn seal(&mut self, snapshot: i64, mut base: Base) -> Result<Sealed> {
        let sealed = base.version.seal(std::mem::take(&mut base.batches))?;
        self.built.insert(snapshot, base);
        Ok(Sealed { repairs: self.wanted[&snapshot].replaced.map(|entry| entry.root), ..sealed })
    }

    /// Builds a version without just those columns that its own files make it leave out. They may be
    /// those that an earlier one has `left_out`.
    pub async fn build(
        &self,
        loader: &VersionLoader,
        step: Step,
        mut left_out: LeftOut,
    ) -> Result<(Base, LeftOut)> {
        let (wanted, mut are_its_own) = (self.wanted[&step.snapshot], false);
        loop {
            let definition = &left_out.applied_to(&self.index.table, wanted.lacking.definition);
            let Lacking { snapshot_id, schema_id, .. } = wanted.lacking;
            let (lacking, Wanted { snapshot, replaced, .. }) =
                (Lacking { snapshot_id, definition, schema_id }, wanted);
            match Box::pin(self.build_as(loader, step, Wanted { snapshot, lacking, replaced }))
                .await
            {
                Ok(base) => {
                    if are_its_own || !left_out.may_fit(&base.version.contents).await? {
                        return Ok((base, left_out));
                    }
                    (left_out, are_its_own) = (LeftOut::default(), true);
                }
                Err(error) if left_out.learn_from(&error, definition) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The versions at the ends of a step's gap: those that it has built, and for the others published ones.
    fn neighbours(&self, step: Step, snapshot: &Snapshot) -> (Vec<Base>, Vec<VersionEntry>) {
        let [after, before] = [step.after, step.before].map(|id| self.built.get(&id?));
        let place = self.whole.partition_point(|entry| {
            let other =
                entry.snapshot_id.and_then(|id| self.index.table.metadata.snapshot_by_id(id));
            other.is_none_or(|other| age_order(other) < age_order(snapshot))
        });
        let later = self.whole.get(place).copied().or(self.index.state.current);
        let earlier = step.before.and_then(|id| self.versions.entry(id));
        let published = [later.filter(|_| after.is_none()), earlier.filter(|_| before.is_none())];
        (
            after.into_iter().chain(before).map(Base::fork).collect(),
            published.into_iter().flatten().collect(),
        )
    }

    async fn build_as(
        &self,
        loader: &VersionLoader,
        step: Step,
        wanted: Wanted<'_>,
    ) -> Result<Base> {
        let (table, Wanted { snapshot, lacking, replaced }) = (&self.index.table, wanted);
        let (at_hand, near) = self.neighbours(step, snapshot);
        let schema = snapshot.schema_id().and_then(|id| table.metadata.schema_by_id(id));
        let old = match replaced {
            Some(entry) => sound_root(loader.site(), entry.root).await?,
            None => None,
        };
        let definition = &*lacking.definition.as_of(&table.metadata, snapshot);
        let schema = schema.unwrap_or(table.metadata.current_schema());
        let shape_of = |schema| {
            let mut shape = AppliedDefinition::new(table, definition, schema)?;
            // A repair leaves the values of imported files as the version has served them.
            if let Some(old) = &old {
                Arc::make_mut(&mut shape).name_mapping.clone_from(&old.name_mapping);
            }
            Ok::<_, Error>(shape)
        };
        let as_written = shape_of(schema)?;
        let target =
            VersionTarget::new(table, definition, as_written.clone(), Some(snapshot)).await?;
        let build = async |shape, at_hand| {
            let mut target = target.clone();
            target.shape = shape;
            let base = target.choose_base(loader, at_hand, &near, self.versions).await?;
            base.derive(&loader.dispatcher, &target, Urgency::Background).await
        };

        // Answers were also read with the later schema that the version had, and can be repeated.
        let listed = || table.metadata.schema_by_id(lacking.schema_id?);
        let served = old.as_ref().map(|old| &old.schema).or_else(listed);
        let Some(served) = served.filter(|served| !is_same_schema(served, schema)) else {
            return build(as_written, at_hand).await;
        };
        let served = shape_of(served)?;
        let wide = served.with_dropped(table, &as_written.columns)?;
        let at_hand = if wide.columns == served.columns {
            at_hand
        } else {
            vec![build(wide, at_hand).await?]
        };
        let base = build(served, at_hand).await?;
        let wanted = definition.columns_in(&table.metadata, schema);
        if base.version.root.lacks_any(schema, &wanted) {
            return build(as_written, vec![base]).await;
        }
        Ok(base)
    }
}
