//! The limits of a request and its answer. Past one, a query is refused.

/// Hits in one answer, and rows in a vector ranking.
pub const HITS: usize = 10_000;
/// Hits in an answer whose request has no `limit`.
pub const DEFAULT_HITS: usize = 10;
/// Rows within `max_distance`, or close to it, that are counted or paged through.
pub const ROWS_WITHIN: usize = 1_000_000;
/// The hits that `mine` keeps.
pub const MINED_HITS: usize = 1_000_000;
/// The rows of a vector ranking that it goes down to find them.
pub const MINED_DEPTH: usize = 50_000_000;
/// Those of them whose scores are too close for their codes to tell apart.
pub const MINED_TIES: usize = 4_000_000;
/// The rows in the clips around its hits.
pub const CLIPPED_ROWS: usize = 10_000_000;
/// Queries in a batch.
pub const BATCH_QUERIES: usize = 100_000;
/// A query's deadline.
pub const DEADLINE_MS: u64 = 60_000;
/// Filters in `like`, and in `unlike`.
pub const EXAMPLES: usize = 100;
/// The text of `vector.prompt`.
pub const PROMPT_BYTES: usize = 32 << 10;
/// Names in `select`.
pub const SELECTED: usize = 10_000;
/// Facets in one request.
pub const FACETS: usize = 64;
/// Distinct values in one facet.
pub const FACET_VALUES: usize = 100_000;
/// Groups that one query counts: those of all matching rows, plus those of each facet value.
pub const GROUPS: usize = 10_000_000;
/// Expressions in `group_by`.
pub const GROUP_BY: usize = 4;
/// Entries in `aggregates`.
pub const AGGREGATES: usize = 32;
/// Groups that `group_by` forms.
pub const AGGREGATE_GROUPS: usize = 100_000;
/// Tables that the subqueries of a query or of a batch name.
pub const SIDE_TABLES: usize = 16;
/// Distinct values in the result of a subquery.
pub const SUBQUERY_KEYS: usize = 10_000_000;
/// Their memory, which lets each be a UUID as text.
pub const SUBQUERY_BYTES: usize = 384 << 20;
/// Columns in the key of `since`.
pub const KEY_COLUMNS: usize = 4;
/// Tables in `join`.
pub const JOINS: usize = 4;
/// Columns in the key of one.
pub const JOIN_COLUMNS: usize = 3;
/// Conditions of one query that test joined columns alone. Each becomes a list of keys.
pub const JOINED_TESTS: usize = 32;
/// To count by joined columns: the groups of their table by its key, and those of the matching rows by their values.
pub const JOINED_GROUPS: usize = 1_000_000;
/// The selected fields of all hits, in memory.
pub const ROW_BYTES: usize = 256 << 20;

/// Rows are in memory about this many times over while they become a reply or an answer.
pub(crate) const ROW_COPIES: usize = 3;
/// Rows up to this size need no room on a node, so that large answers cannot crowd them out.
pub(crate) const SMALL_ROW_BYTES: usize = 512 << 10;

/// The most columns that one text query may search.
pub const TEXT_COLUMNS: usize = 32;
/// The largest `max_staleness_ms`.
pub const STALENESS: std::time::Duration = std::time::Duration::from_secs(24 * 3600);
/// That of a request which names none, and so the promise.
pub const DEFAULT_STALENESS_MS: u64 = 60_000;
/// The steps of a clip.
pub const CLIP_STEPS: std::ops::RangeInclusive<usize> = 2..=4;
/// The rows of a clip that serves as an example.
pub const CLIP_EXAMPLE_ROWS: std::ops::RangeInclusive<usize> = 2..=256;
/// The rows that a search for clips lists at a time, such as those of its rarest step or of one group.
pub const CLIP_ROWS: usize = 2_000_000;
