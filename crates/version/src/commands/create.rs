//! Declares an index.

use std::sync::Arc;

use lakepin_lake::{Catalog, Error as LakeError, Table, TableName};

use crate::commands::choosing::{CommitChoice, choose_commits};
use crate::commands::purging::purge;
use crate::commands::stamping::{attach, attach_anew, may_stamp, prepare};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of, load_as_listed, twins_of};
use crate::metadata::gaps::SAFE_REMOVAL;
use crate::metadata::locations::{homes_of, parent_of};
use crate::rules::lookup::is_at_home;
use crate::rules::properties;
use crate::storage::old_indexers::outwait_on;
use crate::storage::registries::restore_registries;
use crate::storage::registry_file::RegistryFile;
use crate::storage::store::IndexStore;
use crate::storage::upgrade;
use crate::storage::upgrade::Occasion;
use crate::stored::accepted::Accepted;
use crate::stored::consent::Consent;
use crate::stored::definition::{Definition, IndexSpec};
use crate::stored::registry::{Registration, Registry};
use crate::witness::{Proof, require_another_catalog, require_no_clone};

/// Declares the index of a table, for the indexers to build. Declaring the same one again is fine, and
/// finishes a call that was interrupted.
///
/// The table gets no commit unless the user `allows_commits`.
pub async fn create(
    catalog: &Catalog,
    name: &TableName,
    spec: &IndexSpec,
    allows_commits: bool,
) -> Result<Definition> {
    create_with(catalog, name, spec, CreateOptions { allows_commits, needs_no_witness: false })
        .await
}

/// What [`create_with`] is asked for.
#[derive(Debug, Clone, Copy, Default)]
pub struct CreateOptions {
    /// Whether lakepin may commit to the table.
    pub allows_commits: bool,
    /// Whether the catalog counts as a clone although no planner has witnessed that.
    pub needs_no_witness: bool,
}

/// [`create`] with all its options.
pub async fn create_with(
    catalog: &Catalog,
    name: &TableName,
    spec: &IndexSpec,
    options: CreateOptions,
) -> Result<Definition> {
    let CreateOptions { allows_commits, needs_no_witness } = options;
    let table = load_as_listed(catalog, name).await?;
    let wanted = Definition::new(catalog, &table, spec)?;
    let mut new = Registration::new(wanted.clone(), table.name.clone(), catalog.fingerprint());
    new.binding.commits = Consent::of(allows_commits, &table);
    new.binding.expects_a_stamp = may_stamp(catalog, &table, &new);
    new.notes.folders = Some(Accepted::present(&table));
    restore_registries(catalog, &table).await?;
    if let Standing::Owns(index) = Index::find(catalog, table.clone()).await? {
        let is_own = is_own(catalog, &index).await?;
        // At an address that is not bound, a clone may ask for a registry of its own.
        if is_own && (index.is_bound() || lies_as_wanted(catalog, index.latest(), &wanted)) {
            return accept(catalog, &index, &wanted, options).await;
        }
        if is_own && new.binding.expects_a_stamp {
            require_another_catalog(&new.stamping(catalog), &index, needs_no_witness).await?;
        }
    }
    prepare(catalog, &table, &mut new).await?;
    let file = RegistryFile::beside(&table, &new.location);
    upgrade::store(catalog, &table, &file, Occasion::Create).await?;
    // Earlier releases will refuse the whole registry, with the index of a copy's original.
    outwait_on(file.storage(), &file.read().await?).await?;
    if !new.binding.expects_a_stamp {
        new.binding.earlier_names.extend(earlier_names(catalog, &table).await?);
    }
    let index = file.update(|registry| register(catalog, &table, registry, &new)).await?;
    // An overlapping call may have declared it, with a consent that is not ours to carry out.
    let is_attached = match allows_commits {
        true => attach_anew(catalog, &table, &index).await?,
        false => attach(&index.consenting(catalog), &table, &index).await?,
    };
    if is_attached {
        return Ok(index.latest().clone());
    }
    if let Some(unused) =
        file.read().await?.get(new.id).filter(|it| it.binding.has_name(&table.name))
    {
        purge(&file, &IndexStore::new(&table, unused.latest()), unused).await?;
    }
    Err(Error::Invalid(format!(
        "{} names another index, and no commit has changed that: run `lakepin index create` again \
         with the right to commit, or remove the table's lakepin properties and tags with an engine, \
         but {SAFE_REMOVAL}",
        table.name
    )))
}

/// The other names under which indexes of its UUID were dropped, if no table but `table` has that UUID now.
/// None of those can then be a copy's, whose rename might pass for its own.
async fn earlier_names(catalog: &Catalog, table: &Table) -> Result<Vec<TableName>> {
    let mut dropped = indexes_of(catalog, table).await?;
    dropped.retain(|it| !it.is_live() && it.binding.has_address(catalog.fingerprint()));
    let names = dropped.iter().filter_map(|it| it.binding.name.clone());
    let names: Vec<_> = names.filter(|name| *name != table.name).collect();
    for name in &names {
        if !matches!(catalog.load(name).await, Err(LakeError::NoSuchTable(_))) {
            return Ok(Vec::new());
        }
    }
    let is_alone =
        names.is_empty() || twins_of(catalog, table, None).await.is_ok_and(|it| it.is_empty());
    Ok(if is_alone { names } else { Vec::new() })
}

/// Whether its table does more than borrow the `index` that serves it.
async fn is_own(catalog: &Catalog, index: &Index) -> Result<bool> {
    let bound_name = index.registration.binding.name.as_ref();
    Ok(bound_name.is_some_and(|name| name.resembles(&index.table.name))
        || index.right(catalog).await?.is_followed())
}

/// The definition of the existing `index`, if it is as `wanted`.
async fn accept(
    catalog: &Catalog,
    index: &Index,
    wanted: &Definition,
    CreateOptions { allows_commits, needs_no_witness }: CreateOptions,
) -> Result<Definition> {
    let Index { table, registration, .. } = index;
    let (name, binding) = (&table.name, &registration.binding);
    if !is_as_wanted(catalog, index.latest(), table, wanted) {
        return Err(Error::AlreadyIndexed(name.clone()));
    }
    let is_bound = index.is_bound() && binding.has_name(name);
    let is_bare = properties::stamp(table).is_none();
    let lacks_consent = binding.commits.objection(table).is_some() || is_bare;
    if allows_commits && (lacks_consent || index.has_missed_an_old_engine().await?) {
        let choice = CommitChoice { commits: true, removes_guard: false, needs_no_witness };
        choose_commits(catalog, name, choice).await?;
    } else if index.is_bound() && (is_bare || !binding.expects_a_stamp) {
        index.leave_pointer(catalog).await;
    } else if is_bound
        && index.may_commit()
        && properties::folder(table).as_ref() != Some(&registration.location)
    {
        require_no_clone(catalog, index, Proof::Forbidden, needs_no_witness).await?;
        let ((), healed) = index.amend(catalog, |_| Ok(())).await?;
        attach(&healed.consenting(catalog), table, &healed).await?;
    }
    Ok(index.latest().clone())
}

/// Adds the `new` index, unless an overlapping or interrupted call has added its like.
fn register(
    catalog: &Catalog,
    table: &Table,
    registry: &mut Registry,
    new: &Registration,
) -> Result<Arc<Registration>> {
    let (name, address) = (&table.name, catalog.fingerprint());
    let record = properties::record(table).ok().flatten();
    let record = record.filter(|it| {
        it.latest().lies_under(parent_of(&new.location))
            && registry.get(it.id).is_none_or(|stored| stored.binding.has_name(name))
    });
    let known = record.map_or_else(|| registry.clone(), |it| registry.with_record(&it));
    let mut ours = known.indexes().iter().filter(|it| it.binding.has_address(address)).peekable();
    if ours.peek().is_none() && known.indexes().iter().any(|it| it.is_live()) {
        return Err(Error::Invalid(format!(
            "the indexes of {name} and its copies are bound to another catalog address. If the \
             catalog has moved, run `lakepin index bind` on the table that had one. If this is a \
             clone, give it an --index-location of its own"
        )));
    }
    // One that describes the files in another folder loses the name.
    let homes = homes_of(table, true);
    match ours.find(|it| it.is_live() && it.binding.has_name(name) && is_at_home(&homes, it)) {
        Some(first) if is_as_wanted(catalog, first.latest(), table, new.latest()) => {
            Ok(first.clone())
        }
        Some(first) => Err(Error::Invalid(format!(
            "table {name} already has another index: alter or drop it, if need be after `lakepin \
             index bind {name} --index {}`",
            first.id
        ))),
        None => {
            registry.put(new.clone());
            Ok(Arc::new(new.clone()))
        }
    }
}

/// Whether to declare the `wanted` index would be to declare the `existing` one again.
fn is_as_wanted(
    catalog: &Catalog,
    existing: &Definition,
    table: &Table,
    wanted: &Definition,
) -> bool {
    let mut declared = existing.clone();
    declared.columns = declared.columns_in(&table.metadata, table.metadata.current_schema());
    if existing.has_unchosen_words {
        let pairs = declared.columns.texts.iter_mut().zip(&wanted.columns.texts);
        pairs.for_each(|(own, wanted)| own.analyzer.words = wanted.analyzer.words);
    }
    lies_as_wanted(catalog, existing, wanted)
        && declared.without_shapes().is_like(&wanted.without_shapes())
}

/// Without an `--index-location`, any place will do.
fn lies_as_wanted(catalog: &Catalog, existing: &Definition, wanted: &Definition) -> bool {
    !catalog.has_index_location() || existing.lies_under(parent_of(&wanted.location))
}
