//! A query in a form that both the service and the checker can be given.

use std::fmt;

use itertools::Itertools;
use serde_json::{Value, json};

/// The number of hits that every query asks for.
pub const LIMIT: usize = 10;
/// The columns that every query selects.
pub const SELECTED: [&str; 3] = ["frame_id", "notes", "video_uri"];

/// One search.
#[derive(Clone, Default)]
pub struct MixQuery {
    /// The vector that ranks, if one does.
    pub vector: Option<QueryVector>,
    /// Alternatives, of which one must match. None means that there is no text.
    pub text: Vec<TextAlternative>,
    /// Conditions that must all hold.
    pub filter: Vec<FilterClause>,
    /// Whether only the nearest frame of each episode counts.
    pub is_one_an_episode: bool,
}

/// The vector of a query.
#[derive(Clone)]
pub struct QueryVector {
    /// Its values.
    pub values: Vec<f32>,
    /// The frames that give these values, if the query names them instead of sending the values.
    pub like: Vec<u64>,
    /// The frames that it moves away from.
    pub unlike: Vec<u64>,
}

/// Words that must stand next to each other, in this order.
pub type Phrase = Vec<&'static str>;

/// One alternative of a text query.
#[derive(Clone, Default)]
pub struct TextAlternative {
    /// The notes must hold all of these.
    pub required: Vec<Phrase>,
    /// The notes must hold none of these.
    pub excluded: Vec<&'static str>,
}

/// One part of a filter.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum FilterClause {
    /// The frame is reviewed.
    Reviewed,
    /// A string column has this value.
    Is(&'static str, String),
    /// An integer column has this value.
    Equals(&'static str, u64),
    /// An integer column has another value than this.
    Differs(&'static str, u64),
    /// `captured_at` lies between these microseconds, inclusive.
    Captured(i64, i64),
}

impl MixQuery {
    /// The body of a search request.
    pub fn request(&self) -> Value {
        let mut request = json!({"select": SELECTED, "limit": LIMIT});
        if let Some(QueryVector { values, like, unlike }) = &self.vector {
            let pick = |frame: &u64| format!("frame_id = {frame}");
            let picks = |frames: &[u64]| frames.iter().map(pick).collect_vec();
            request["vector"] = match (&like[..], &unlike[..]) {
                ([], _) => json!({"values": values}),
                ([frame], []) => json!({"like": pick(frame)}),
                _ => json!({"like": picks(like), "unlike": picks(unlike)}),
            };
        }
        if self.is_one_an_episode {
            request["distinct_by"] = json!("episode_id");
        }
        if !self.text.is_empty() {
            request["text"] = json!({"query": self.text.iter().join(" OR ")});
        }
        if !self.filter.is_empty() {
            request["filter"] = json!(self.filter.iter().join(" AND "));
        }
        request
    }

    /// The distinct words that BM25 sums over. There are none if a vector ranks.
    pub fn scored_words(&self) -> Vec<&'static str> {
        let alternatives = self.text.iter().filter(|_| self.vector.is_none());
        alternatives.flat_map(|words| words.required.concat()).unique().collect()
    }
}

impl TextAlternative {
    /// Requires each of these words.
    pub fn all(words: impl IntoIterator<Item = &'static str>) -> Self {
        Self { required: words.into_iter().map(|word| vec![word]).collect(), excluded: Vec::new() }
    }
}

impl fmt::Display for TextAlternative {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let required = self.required.iter().map(|phrase| match phrase[..] {
            [word] => word.to_owned(),
            _ => format!("\"{}\"", phrase.join(" ")),
        });
        let excluded = self.excluded.iter().map(|word| format!("-{word}"));
        write!(f, "{}", required.chain(excluded).format(" "))
    }
}

impl fmt::Display for FilterClause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = |micros| chrono::DateTime::from_timestamp_micros(micros).ok_or(fmt::Error);
        match self {
            Self::Reviewed => write!(f, "reviewed"),
            Self::Is(column, value) => write!(f, "{column} = '{value}'"),
            Self::Equals(column, value) => write!(f, "{column} = {value}"),
            Self::Differs(column, value) => write!(f, "{column} <> {value}"),
            Self::Captured(first, last) => {
                let (first, last) = (time(*first)?.naive_utc(), time(*last)?.naive_utc());
                write!(f, "captured_at BETWEEN TIMESTAMP '{first}' AND TIMESTAMP '{last}'")
            }
        }
    }
}
