//! An index of an empty table, for tests of single stages.

use iceberg::TableCreation;
use iceberg::spec::{NestedField, PrimitiveType, Schema};
use lakepin_lake::{Catalog, CatalogConfig};
use lakepin_version::{IndexSpec, Timing};
use tempfile::TempDir;

use super::dispatcher::Dispatcher;
use super::tasks::Tasks;
use super::version::PlannedVersion;
use crate::IndexerConfig;
use crate::demand::Urgency;
use crate::machine::Machine;
use crate::plan::shape::AppliedDefinition;
use crate::site::Site;
use crate::work::Exchange;

/// Its version and the tasks for that, which no worker takes. It lies in the `folder`.
pub async fn empty_index(folder: &TempDir) -> (PlannedVersion, Tasks) {
    let (folder, name) = (folder.path().display(), "robots.frames".parse().unwrap());
    let config = CatalogConfig::new(format!("sqlite:///{folder}/catalog.db"));
    let catalog = Catalog::connect(&CatalogConfig { create: true, ..config }).await.unwrap();
    let id = NestedField::optional(1, "id", PrimitiveType::Long.into());
    let creation = TableCreation::builder()
        .name("frames".to_owned())
        .location(format!("file://{folder}/frames"))
        .schema(Schema::builder().with_fields([id.into()]).build().unwrap());
    catalog.create_table(&name, creation.build()).await.unwrap();
    let spec = IndexSpec { filters: vec!["id".into()], ..IndexSpec::default() };
    lakepin_version::create(&catalog, &name, &spec, true).await.unwrap();

    let machine = Machine::new(&IndexerConfig::with_cores(1.try_into().unwrap())).unwrap();
    let site = Site::open(&catalog, &name, &machine, Timing::default()).await.unwrap().unwrap();
    let (table, definition) = (site.table(), site.index().definition().clone());
    let shape =
        AppliedDefinition::new(&table, &definition, table.metadata.current_schema()).unwrap();
    let version = PlannedVersion::empty(&table, &definition).unwrap();
    let dispatcher = Dispatcher::new(site.clone(), Exchange::new(site));
    let tasks = dispatcher.tasks(
        &shape,
        Urgency::Background,
        &version.root,
        (&version.contents, &version.keys),
    );
    (version, tasks)
}
