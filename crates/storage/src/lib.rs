//! Reaches the files of tables, in object stores or on the local file system.
//!
//! A [`Storage`] has settings, credentials and connections. A table's is confined to the folders in
//! which its files may lie. Catalogs share the sign-in, the settings and the errors.

pub mod aws;
mod error;
mod name;
mod renewing;
mod retry_after;
pub mod settings;
mod storage;
pub mod tls;

pub use error::{Error, Result, with_causes};
pub use name::{NotAName, TableName, fold};
pub use retry_after::retry_after;
pub use settings::Properties;
pub use storage::{
    ANY_TABLE, Allowed, Confines, Doubt, FileLook, Grants, Habits, Home, LoadedTable, Neighbours,
    Readers, ReadingPolicy, Renew, Revision, Storage, StoredFile, TableFolders, TableStorages,
    Windows, folder_of, indexes_beside, is_within, longest_store_wait, store_throttles,
};
