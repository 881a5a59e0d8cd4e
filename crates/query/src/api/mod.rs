//! What clients send and receive.

mod activity;
mod answer;
mod batch;
mod body;
mod csv;
mod encoded;
mod error;
mod fields;
mod json;
mod mine;
mod pairs;
mod query_request;
mod reading;
mod request;
mod sides;
mod status;
mod time;

pub use activity::{Activity, Cancelled, ClientUsage, RunningQuery};
pub use answer::{
    AggregateGroup, AnswerBody, ClipBounds, Explain, Facet, Hit, LeftOut, Skipped, SnapshotName,
    Stage,
};
pub use batch::{BatchLine, BatchRequest};
pub use body::{parse_body, without_byte_order_mark};
pub use csv::{CsvRows, CsvText, unguarded};
pub use encoded::Encoded;
pub use error::{ErrorCode, NO_SUCH_REF, QueryError, without_panic};
pub(crate) use json::JsonRows;
pub use mine::{ClipWindow, MineProgress, MineRequest, Mining};
pub use query_request::QueryRequest;
pub(crate) use reading::Note;
pub use reading::{Reading, SearchedColumn};
pub(crate) use request::may_read_a_table;
pub use request::{
    ClipSearch, Combine, Priority, Rank, Sample, SearchRequest, SnapshotChoice, SnapshotId,
    TextMode, TextSearch, VectorSearch, Weights,
};
pub use sides::{
    JoinedTable, Joins, SideNames, SideSnapshot, SideSnapshots, Since, sides_to_repeat,
};
pub use status::{
    ColumnStatus, IndexStatus, TableStatus, TagStatus, TextColumnStatus, VectorColumnStatus,
};
pub use time::parse_time;
