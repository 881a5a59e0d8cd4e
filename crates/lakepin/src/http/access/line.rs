//! What the access log says of one request.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

/// The status that proxies log for a request whose client has left.
const HUNG_UP: u16 = 499;

/// The tables that a request's subqueries have named.
#[derive(Clone, Default)]
pub struct SideTables(Arc<Mutex<Named>>);

#[derive(Default)]
struct Named {
    /// The request's own table, which is none of them.
    own: Option<String>,
    /// Whether each was ever allowed.
    tables: BTreeMap<String, bool>,
    /// The request's line, once that is logged. A batch goes on after that.
    logged: Option<Fields>,
}

#[derive(Clone)]
struct Fields {
    subject: String,
    route: String,
    table: Option<String>,
    status: u16,
    id: Option<String>,
}

/// Is logged when it is dropped, so also if the client hangs up before its answer.
pub(super) struct AccessLine {
    fields: Fields,
    sides: SideTables,
}

impl SideTables {
    /// A table that the request's line has missed gets a line of its own.
    pub(super) fn note(&self, table: &str, is_allowed: bool) {
        let Named { own, tables, logged } = &mut *self.0.lock();
        if own.as_deref() == Some(table) {
            return;
        }
        if let Some(line) = logged.as_ref().filter(|_| !tables.contains_key(table)) {
            line.log(Some(table));
        }
        *tables.entry(table.to_owned()).or_default() |= is_allowed;
    }

    /// Those that the request may have read.
    pub(super) fn allowed(&self) -> Vec<String> {
        self.0.lock().tables.iter().filter(|it| *it.1).map(|it| it.0.clone()).collect()
    }
}

impl Fields {
    fn log(&self, side_tables: Option<&str>) {
        let Self { subject, route, table, status, id } = self;
        tracing::info!(target: "lakepin::access", subject, route, table, side_tables, status, id, "request");
    }
}

impl AccessLine {
    pub fn new(subject: &str, route: &str, table: Option<&str>, sides: &SideTables) -> Self {
        sides.0.lock().own = table.map(Into::into);
        let (subject, route, table) = (subject.into(), route.into(), table.map(Into::into));
        let fields = Fields { subject, route, table, status: HUNG_UP, id: None };
        Self { fields, sides: sides.clone() }
    }

    pub fn note_reply(&mut self, status: u16, id: Option<&str>) {
        (self.fields.status, self.fields.id) = (status, id.map(Into::into));
    }
}

impl Drop for AccessLine {
    fn drop(&mut self) {
        let Named { tables, logged, .. } = &mut *self.sides.0.lock();
        let names = tables.keys().join(",");
        logged.insert(self.fields.clone()).log(Some(&*names).filter(|it| !it.is_empty()));
    }
}
