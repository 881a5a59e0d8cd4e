//! What a node reports about a table that it follows.

use std::sync::Arc;

use iceberg::spec::{NestedFieldRef, Schema};
use lakepin_segment::Columns;
use lakepin_segment::filter::{column_path, column_type, type_name};

use super::FollowedTable;
use crate::api::{ColumnStatus, ErrorCode, IndexStatus, QueryError, TableStatus};
use crate::mount::{Version, View};

impl FollowedTable {
    /// Whether the node holds its share, or there is none to hold.
    pub(in crate::follow) fn is_taken_up(&self) -> bool {
        let state = self.state.borrow();
        state.observation.facts.root.is_none() || (state.served.is_some() && self.share.is_warm())
    }

    pub(in crate::follow) fn has_failed_to_mount(&self) -> bool {
        self.state.borrow().mount_error.is_some()
    }

    /// Whether the newest version still cannot be mounted, and not because this node alone lacks the store.
    pub(in crate::follow) async fn fails_to_mount_anywhere(&self) -> bool {
        let Some(root) = self.state.borrow().observation.facts.root else { return true };
        let is_own_trouble = async || self.probe.is_cut_off().await;
        // The store may go or come back meanwhile.
        !is_own_trouble().await && self.version(root).await.is_err() && !is_own_trouble().await
    }

    /// A node that starts while the index is behind a commit has seen nothing that proves its version
    /// fresh, and would refuse what the others answer. It waits for a proof, but not for long, since
    /// no node may have one.
    pub(in crate::follow) fn is_proved(&self) -> bool {
        self.has_nothing_to_serve()
            || self.share.has_had_time_to_start()
            || !self.state.borrow().is_starting()
    }

    fn has_nothing_to_serve(&self) -> bool {
        let state = self.state.borrow();
        state.observation.facts.root.is_none() || state.mount_error.is_some()
    }

    /// A trouble with this table that other nodes do not have.
    ///
    /// A node that was cut off has one until it has caught up, since its peers have let go of the
    /// segments of its version. One that alone has lost the catalog has one before it has to refuse.
    pub(in crate::follow) fn handicap(&self) -> Option<QueryError> {
        if self.objects().store_health.is_cut_off() {
            let cause = "other nodes can read a table's store, and this one cannot";
            return Some(ErrorCode::StoreUnavailable.because(cause));
        }
        let state = self.state.borrow();
        if let Some(lack) = state.lack_of_own_reads().filter(|_| state.own_error.is_some()) {
            return Some(lack);
        }
        let held = state.held().filter(|_| state.mount_error.is_none());
        let heard_at = held.map_or(state.observation.read_at, |(.., heard_at)| heard_at);
        state.cut_off_at.filter(|cut_off_at| heard_at <= *cut_off_at).map(|_| {
            let cause = "the node lost its peers and the catalog, and has not caught up";
            ErrorCode::IndexBehind.because(cause)
        })
    }

    /// The newest version that this node serves, however old that is.
    pub fn served_version(&self) -> Result<Arc<Version>, QueryError> {
        let state = self.state.borrow();
        let version = state.served.as_ref().map(|served| served.version.clone());
        version.ok_or_else(|| state.behind("this node serves no version yet"))
    }

    /// The status with the snapshot, columns and index of `view`.
    pub fn status_at(&self, view: &View) -> TableStatus {
        let (schema, columns) = (view.schema(), view.columns());
        TableStatus {
            schema: columns_of(schema),
            nested: nested_filters(schema, columns),
            key: key_of(schema),
            index: IndexStatus::new(columns, schema, Some(&view.root)),
            snapshot: view.snapshot_name(),
            rows: view.root.live_rows(),
            ..self.status()
        }
    }

    pub fn status(&self) -> TableStatus {
        let state = self.state.borrow();
        let facts = &state.observation.facts;
        let version = state.served.as_ref().map(|served| &served.version);
        let root = version.map(|version| &*version.root);
        let is_head = facts.is_up_to_date()
            && state.read_error.is_none()
            && version.map(|version| version.name.root) == facts.root;
        let lag = state.served.as_ref().and_then(|served| served.head_at()).map(|at| at.elapsed());
        let trouble = state.mount_error.as_ref().or(state.read_error.as_ref());
        let refusal = || Some(version?.check_named_folders().err()?.to_string());
        let spread = version.map(|it| it.spread(&self.objects().peers.cluster.members()));
        TableStatus {
            name: self.name.to_string(),
            schema: root.map(|it| columns_of(&it.schema)).unwrap_or_default(),
            nested: root.map(|it| nested_filters(&it.schema, &it.columns)).unwrap_or_default(),
            key: root.map(|root| key_of(&root.schema)).unwrap_or_default(),
            index: root
                .map(|it| IndexStatus::new(&it.columns, &it.schema, root))
                .unwrap_or_default(),
            index_id: version.map(|version| version.index_id()),
            snapshot: version.and_then(|version| View::current(version).snapshot_name()),
            snapshots: (facts.snapshots.iter().filter(|it| !facts.before_index.contains(&it.id.0)))
                .cloned()
                .collect(),
            tags: facts.tags.clone(),
            lag_ms: lag.map(|lag| {
                if is_head && state.fresh().is_some() { 0 } else { lag.as_millis() as u64 }
            }),
            rows: root.map_or(0, |root| root.live_rows()),
            segments: root.map_or(0, |root| root.segments.len()),
            uncovered_segments: version.map_or(0, |it| it.uncovered_segments() as usize),
            index_bytes: root.map_or(0, |root| root.index_bytes),
            lacking_disk_bytes: self.share.lacking_disk_bytes(),
            copies: spread.as_ref().map_or(0, |it| it.copies()),
            third_copy_lacks_bytes: spread.map_or(0, |it| it.lacking_for_three_copies()),
            nodes: self.objects().peers.cluster.members().nodes().len(),
            error: trouble
                .map(ToString::to_string)
                .or_else(|| facts.indexer_error.clone())
                .or_else(refusal),
        }
    }
}

fn columns_of(schema: &Schema) -> Vec<ColumnStatus> {
    let status = |field: &NestedFieldRef| ColumnStatus {
        name: field.name.clone(),
        r#type: type_name(&field.field_type),
    };
    schema.as_struct().fields().iter().map(status).collect()
}

fn nested_filters(schema: &Schema, columns: &Columns) -> Vec<ColumnStatus> {
    let status = |&field: &i32| {
        let path = column_path(schema, field).filter(|path| path.len() > 1)?;
        let r#type = type_name(&column_type(schema, field)?);
        Some(ColumnStatus { name: path.join("."), r#type })
    };
    columns.filters.iter().filter_map(status).collect()
}

fn key_of(schema: &Schema) -> Vec<String> {
    let fields: std::collections::BTreeSet<_> = schema.identifier_field_ids().collect();
    fields.into_iter().filter_map(|field| Some(schema.name_by_field_id(field)?.into())).collect()
}
