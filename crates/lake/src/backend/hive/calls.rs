//! The calls that we make to a Hive metastore, which versions 2.3 to 4 all have. The numbers of
//! fields and exceptions are those of `hive_metastore.thrift`.

use std::time::{Duration, Instant};

use thrift::protocol::TType;

use super::thrift::{Connection, ThriftReply, ThriftValue};
use crate::backend::ListedTable;
use crate::backend::metastore::{self, POINTER};
use crate::{Error, Properties, Result, TableName};

const TABLE_NAME: i16 = 1;
const TABLE_PARTITION_KEYS: i16 = 8;
const TABLE_PARAMETERS: i16 = 9;
const TABLES_PER_REQUEST: usize = 100;

const LOCK_LIMIT: Duration = Duration::from_secs(10);
const LOCK_POLL: Duration = Duration::from_millis(50);
const LOCK_EXCLUSIVE: ThriftValue = ThriftValue::I32(3);
const LOCK_ON_TABLE: ThriftValue = ThriftValue::I32(2);
const LOCK_WITHOUT_TRANSACTION: ThriftValue = ThriftValue::I32(6);
const LOCK_ACQUIRED: ThriftValue = ThriftValue::I32(1);
const LOCK_WAITING: ThriftValue = ThriftValue::I32(2);

/// The exception of `alter_table` for a change that Hive does not allow.
const INVALID_OPERATION: i16 = 1;
/// How the metastore words a refusal of `expected_parameter_value`, and a lack of rights.
const MODIFIED: &str = "The table has been modified";
const DENIALS: [&str; 3] = ["Permission denied", "AccessControlException", "not authorized"];

/// A lock on a table, or a wait for one.
#[derive(PartialEq, Eq)]
pub struct Lock {
    pub id: i64,
    pub agent: String,
    last_heartbeat_ms: i64,
}

/// The error for a call that got no reply.
pub fn unanswered(cause: thrift::Error) -> String {
    match cause {
        thrift::Error::Transport(cause) => format!("the metastore: {}", cause.message),
        thrift::Error::Protocol(cause) => {
            format!("the reply is not plain Thrift: {}", cause.message)
        }
        thrift::Error::Application(cause) => cause.message,
        cause => cause.to_string(),
    }
}

fn is_denial(message: &str) -> bool {
    DENIALS.iter().any(|words| message.contains(words))
}

fn refused(message: String) -> Error {
    if is_denial(&message) { Error::Denied(message) } else { Error::Catalog(message) }
}

pub fn parameters(table: &ThriftValue) -> Properties {
    table.field(TABLE_PARAMETERS).map(ThriftValue::properties).unwrap_or_default()
}

/// Hive 3 and 4 refuse to show an insert-only table to a client that does not say it knows of them.
fn capabilities() -> ThriftValue {
    const INSERT_ONLY_TABLES: ThriftValue = ThriftValue::I32(2);
    ThriftValue::fields([(1, ThriftValue::list(TType::I32, [INSERT_ONLY_TABLES]))])
}

impl Connection {
    /// The result of a call, or none if it throws the `expected` exception.
    fn ask(
        &mut self,
        method: &str,
        arguments: Vec<ThriftValue>,
        expected: i16,
    ) -> Result<Option<ThriftValue>> {
        match self.call(method, arguments).map_err(|cause| Error::Catalog(unanswered(cause)))? {
            ThriftReply::Result(result) => Ok(Some(result)),
            ThriftReply::Exception(number, _) if number == expected => Ok(None),
            ThriftReply::Exception(_, message) => Err(refused(message)),
        }
    }

    fn demand(&mut self, method: &str, arguments: Vec<ThriftValue>) -> Result<ThriftValue> {
        Ok(self.ask(method, arguments, 0)?.expect("no exception has the number 0"))
    }

    pub fn databases(&mut self) -> Result<Vec<String>> {
        let names = self.demand("get_all_databases", Vec::new())?;
        Ok(names.items().iter().filter_map(ThriftValue::text).map(str::to_owned).collect())
    }

    pub fn tables(&mut self, database: &str) -> Result<Vec<ListedTable>> {
        let names = self.demand("get_all_tables", vec![database.into()])?;
        let mut batches: Vec<_> = names.items().chunks(TABLES_PER_REQUEST).collect();
        let (mut listed, mut refusals) = (Vec::new(), Vec::new());
        while let Some(batch) = batches.pop() {
            let names = ThriftValue::list(TType::String, batch.iter().cloned());
            let request =
                ThriftValue::fields([(1, database.into()), (2, names), (3, capabilities())]);
            let reply = self.call("get_table_objects_by_name_req", vec![request]);
            match reply.map_err(|cause| Error::Catalog(unanswered(cause)))? {
                ThriftReply::Result(found) => {
                    let tables = found.field(1).into_iter().flat_map(ThriftValue::items);
                    listed.extend(tables.filter_map(|table| {
                        metastore::listed(
                            database,
                            table.field(TABLE_NAME)?.text()?,
                            &parameters(table),
                        )
                    }));
                }
                // One table can fail a whole request, so its halves are asked for apart.
                ThriftReply::Exception(..) if batch.len() > 1 => {
                    batches.extend(batch.chunks(batch.len().div_ceil(2)))
                }
                ThriftReply::Exception(_, message) => {
                    // It may be an Iceberg table, and must not pass for one that is gone.
                    let name = batch[0].text().unwrap_or_default().to_owned();
                    if self.pointer(database, &name) != Ok(None) {
                        let name = TableName { namespace: vec![database.into()], name };
                        listed.push(ListedTable { name, location: None });
                    }
                    refusals.push(message);
                }
            }
        }
        match refusals.pop() {
            Some(message) if refusals.len() + 1 == names.items().len() => {
                return Err(refused(message));
            }
            Some(cause) => {
                tracing::warn!(database, cause, "the metastore does not show some tables")
            }
            None => {}
        }
        Ok(listed)
    }

    pub fn table(&mut self, database: &str, name: &str) -> Result<Option<ThriftValue>> {
        const NO_SUCH_OBJECT: i16 = 2;
        let request =
            ThriftValue::fields([(1, database.into()), (2, name.into()), (3, capabilities())]);
        let found = self.ask("get_table_req", vec![request], NO_SUCH_OBJECT)?;
        Ok(found.and_then(|found| found.field(1).cloned()))
    }

    pub fn pointer(&mut self, database: &str, name: &str) -> Result<Option<String>> {
        Ok(self.table(database, name)?.and_then(|table| metastore::pointer(&parameters(&table))))
    }

    /// Replaces a table's entry. A metastore that has HIVE-26882 does so only if the table points at
    /// `expected`, and any other ignores that.
    fn alter(
        &mut self,
        at: (&str, &str),
        table: ThriftValue,
        expected: &str,
    ) -> thrift::Result<ThriftReply> {
        let context = [
            ("DO_NOT_UPDATE_STATS", "true"),
            ("expected_parameter_key", POINTER),
            ("expected_parameter_value", expected),
        ];
        let context = Properties::from(context.map(|(key, value)| (key.into(), value.into())));
        let arguments =
            vec![at.0.into(), at.1.into(), table, ThriftValue::fields([(1, context.into())])];
        self.call("alter_table_with_environment_context", arguments)
    }

    /// Whether this metastore refuses a stale swap. Only the first call on a connection asks it.
    pub fn checks_swaps(&mut self, database: &str, name: &str) -> Result<bool> {
        self.checks_swaps.map_or_else(|| self.try_a_stale_swap(database, name), Ok)
    }

    /// Whether this metastore refuses a stale swap. No version number tells, so it is sent a change
    /// with two faults: a wrong expected pointer, and a new partition key, which every version of
    /// Hive refuses. Only one that checks the pointer names that fault, since it comes first.
    pub fn try_a_stale_swap(&mut self, database: &str, name: &str) -> Result<bool> {
        let absent = || Error::Catalog(format!("{database}.{name} is gone"));
        let table = self.table(database, name)?;
        let table = table.filter(|it| metastore::pointer(&parameters(it)).is_some());
        let table = table.ok_or_else(absent)?;
        let keys =
            table.field(TABLE_PARTITION_KEYS).into_iter().flat_map(ThriftValue::items).cloned();
        let new_key = ThriftValue::fields([(1, "lakepin_trial".into()), (2, "string".into())]);
        // A view may have taken the name by then, whose keys can change. But this one cannot be stored.
        let nameless = ThriftValue::fields([(2, "string".into())]);
        let keys = ThriftValue::list(TType::Struct, keys.chain([new_key, nameless]));
        let faulty = table.clone().with_field(TABLE_PARTITION_KEYS, keys);
        let silent = |cause| Error::Catalog(unanswered(cause));
        let checks = match self.alter((database, name), faulty, "no such file").map_err(silent)? {
            ThriftReply::Exception(_, message) if message.contains(MODIFIED) => true,
            ThriftReply::Exception(INVALID_OPERATION, message) if !is_denial(&message) => false,
            ThriftReply::Exception(_, message) => return Err(refused(message)),
            // It only imitates Hive, and checks nothing.
            ThriftReply::Result(_) => {
                let pointer = metastore::pointer(&parameters(&table)).unwrap_or_default();
                self.alter((database, name), table, &pointer).map_err(silent)?;
                false
            }
        };
        Ok(*self.checks_swaps.insert(checks))
    }

    /// Gives a `table` that pointed at `old` these `parameters`, and says whether the metastore reports
    /// that it did. The outer error is for a call that got no reply, and may still be under way.
    pub fn swap(
        &mut self,
        at: (&str, &str),
        (table, parameters): (ThriftValue, Properties),
        old: &str,
    ) -> thrift::Result<Result<bool>> {
        Ok(match self.alter(at, table.with_field(TABLE_PARAMETERS, parameters.into()), old)? {
            ThriftReply::Result(_) => Ok(true),
            ThriftReply::Exception(_, message) if message.contains(MODIFIED) => Ok(false),
            ThriftReply::Exception(_, message) if is_denial(&message) => {
                Err(Error::Denied(message))
            }
            ThriftReply::Exception(_, message) => Err(Error::CommitUnknown(message)),
        })
    }

    /// Asks for the lock that Iceberg's writers take for a commit. Returns the id to unlock with,
    /// which is needed also if the lock is not granted. `agent` names this one request.
    pub fn request_lock(&mut self, database: &str, name: &str, agent: &str) -> Result<i64> {
        let component = ThriftValue::fields([
            (1, LOCK_EXCLUSIVE),
            (2, LOCK_ON_TABLE),
            (3, database.into()),
            (4, name.into()),
            (6, LOCK_WITHOUT_TRANSACTION),
        ]);
        let components = ThriftValue::list(TType::Struct, [component]);
        let request = ThriftValue::fields([
            (1, components),
            (3, "lakepin".into()),
            (4, "lakepin".into()),
            (5, agent.into()),
        ]);
        match self.demand("lock", vec![request])?.field(1) {
            Some(ThriftValue::I64(id)) => Ok(*id),
            _ => Err(Error::Catalog("the metastore gave a lock no id".into())),
        }
    }

    /// Those of one `table` in its database, or else all.
    pub fn locks(&mut self, table: Option<(&str, &str)>) -> Result<Vec<Lock>> {
        const LAST_HEARTBEAT: i16 = 8;
        const AGENT: i16 = 13;
        let request = match table {
            Some((database, name)) => ThriftValue::fields([(1, database.into()), (2, name.into())]),
            None => ThriftValue::fields([]),
        };
        let shown = self.demand("show_locks", vec![request])?;
        let read = |lock: &ThriftValue| match (lock.field(1)?, lock.field(LAST_HEARTBEAT)?) {
            (&ThriftValue::I64(id), &ThriftValue::I64(last_heartbeat_ms)) => {
                Some(Lock { id, agent: lock.field(AGENT)?.text()?.to_owned(), last_heartbeat_ms })
            }
            _ => None,
        };
        Ok(shown.field(1).into_iter().flat_map(ThriftValue::items).filter_map(read).collect())
    }

    /// Waits until the `lock` that was asked for is ours. That also keeps it from lapsing.
    pub fn await_lock(&mut self, lock: i64) -> Result<()> {
        self.await_lock_unless(lock, || false)
    }

    /// The same, but it waits for no other holder once it `gives_up`.
    pub fn await_lock_unless(&mut self, lock: i64, gives_up: impl Fn() -> bool) -> Result<()> {
        let started = Instant::now();
        let is_patient = || started.elapsed() < LOCK_LIMIT && !gives_up();
        loop {
            match self.demand("check_lock", vec![lock_id(lock)])?.field(2) {
                Some(state) if *state == LOCK_ACQUIRED => return Ok(()),
                Some(state) if *state == LOCK_WAITING && is_patient() => {
                    std::thread::sleep(LOCK_POLL)
                }
                _ => return Err(Error::Conflict("another writer holds the table's lock".into())),
            }
        }
    }

    pub fn unlock(&mut self, lock: i64) -> Result<()> {
        const NO_SUCH_LOCK: i16 = 1;
        self.ask("unlock", vec![lock_id(lock)], NO_SUCH_LOCK).map(drop)
    }

    pub fn create(&mut self, database: &str, name: &str, folder: &str, file: &str) -> Result<bool> {
        const ALREADY_EXISTS: i16 = 1;
        self.ask(
            "create_database",
            vec![ThriftValue::fields([(1, database.into())])],
            ALREADY_EXISTS,
        )?;
        let format = (2, "org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe".into());
        let no_columns = ThriftValue::list(TType::Struct, []);
        let storage = [(1, no_columns), (2, folder.into()), (7, ThriftValue::fields([format]))];
        let table = ThriftValue::fields([
            (TABLE_NAME, name.into()),
            (2, database.into()),
            (7, ThriftValue::fields(storage)),
            (TABLE_PARAMETERS, metastore::first_parameters(file).into()),
            (12, "EXTERNAL_TABLE".into()),
        ]);
        Ok(self.ask("create_table", vec![table], ALREADY_EXISTS)?.is_some())
    }

    pub fn drop_table(&mut self, database: &str, name: &str) -> Result<bool> {
        const NO_SUCH_OBJECT: i16 = 1;
        let arguments = vec![database.into(), name.into(), ThriftValue::Bool(false)];
        Ok(self.ask("drop_table", arguments, NO_SUCH_OBJECT)?.is_some())
    }
}

/// The request that names a lock.
fn lock_id(lock: i64) -> ThriftValue {
    ThriftValue::fields([(1, ThriftValue::I64(lock))])
}
