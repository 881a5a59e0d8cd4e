//! What a request's names and words stood for, so that it can be asked again with the same meaning.
//!
//! Clients send a reading back whole, and some that are released refuse any other shape. So whatever
//! else a repeat must share with its query is a [`Note`] within this one.

use std::fmt::Display;

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

/// Stands for no column, since Iceberg's field ids are not negative.
const NOTE_FIELD: i32 = -1;
/// Stands for whichever schema a query would get without a reading.
const ANY_SCHEMA: i32 = -1;

/// How a query was read. A snapshot does not fix this, since columns are renamed and indexes are
/// altered without a new one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    /// The schema that named the columns.
    pub schema_id: i32,
    /// The vector column that was searched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vector: Vec<SearchedColumn>,
    /// The text columns that were searched, and then notes on the whole query, whose `field` is -1.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub text: Vec<SearchedColumn>,
}

/// A column that was searched.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchedColumn {
    /// Its Iceberg field id.
    pub field: i32,
    /// Its metric, or its kind of words.
    pub by: String,
}

/// What a reading says of the whole query.
#[derive(Debug, Clone, Copy)]
pub enum Note {
    /// A digest of the schema's columns, since its id may be given out again.
    Columns,
    /// A digest of the names by which those columns were found in files without field ids, if the
    /// table had a name mapping.
    NameMapping,
    /// Under fusion, how many ranks of each ranking were summed.
    Window,
    /// The vector of a prompt or picture, as an [`Encoded`](super::Encoded).
    Encoded,
    /// A table that a subquery read, with its own digests of the first two kinds.
    Side,
    /// A ref by which the query named a snapshot.
    Ref,
    /// Digests of the question and of the hits of a mined set, if its ranking is approximate.
    Hits,
}

impl Note {
    fn prefix(self) -> &'static str {
        match self {
            Self::Columns => "columns ",
            Self::NameMapping => "name_mapping ",
            Self::Side => "side ",
            Self::Ref => "ref ",
            Self::Hits => "hits ",
            Self::Window => "window ",
            Self::Encoded => "encoded ",
        }
    }
}

impl Reading {
    /// Asks only for this schema.
    pub fn of_schema(schema_id: i32) -> Self {
        Self { schema_id, ..Self::default() }
    }

    /// A follower's `own` reading, with the vector of this one's prompt or picture. It fixes nothing else.
    pub fn for_next_round(&self, own: Option<Self>) -> Option<Self> {
        let Some(vector) = self.note(Note::Encoded) else { return own };
        let mut next = own.unwrap_or(Self::of_schema(ANY_SCHEMA));
        next.text.retain(|it| !it.by.starts_with(Note::Encoded.prefix()));
        Some(next.with_note(Note::Encoded, [vector]))
    }

    pub(crate) fn has_schema(&self) -> bool {
        self.schema_id != ANY_SCHEMA
    }

    /// Whether the query named a snapshot by a ref.
    pub fn has_refs(&self) -> bool {
        self.note(Note::Ref).is_some()
    }

    /// For a query that searches the same columns and tables, and names its snapshots by these `refs`.
    /// What depends on its limit, its prompt or its hits comes from its `own` reading.
    pub fn for_another_query(
        &self,
        own: Option<&Self>,
        refs: impl IntoIterator<Item: Display>,
    ) -> Self {
        let copied = |reading: Self, (note, from): (Note, Option<&Self>)| {
            reading.with_note(note, from.into_iter().flat_map(|it| it.notes(note)))
        };
        let shared = [Note::Columns, Note::NameMapping, Note::Side].map(|note| (note, Some(self)));
        let owned = [Note::Window, Note::Encoded, Note::Hits].map(|note| (note, own));
        let notes = shared.into_iter().chain(owned);
        let columns = Self { text: self.text_columns().to_vec(), ..self.clone() };
        notes.fold(columns, copied).with_note(Note::Ref, refs)
    }

    /// The text columns that were searched.
    pub(crate) fn text_columns(&self) -> &[SearchedColumn] {
        &self.text[..self.text.iter().take_while(|it| it.field != NOTE_FIELD).count()]
    }

    pub(crate) fn add_text_column(&mut self, column: SearchedColumn) {
        self.text.insert(self.text_columns().len(), column);
    }

    pub(crate) fn note(&self, note: Note) -> Option<&str> {
        self.notes(note).next()
    }

    pub(crate) fn notes(&self, note: Note) -> impl Iterator<Item = &str> {
        let notes = self.text.iter().filter(|it| it.field == NOTE_FIELD);
        notes.filter_map(move |it| it.by.strip_prefix(note.prefix()))
    }

    pub(crate) fn with_note(
        mut self,
        note: Note,
        values: impl IntoIterator<Item: Display>,
    ) -> Self {
        let by = values.into_iter().map(|value| format!("{}{value}", note.prefix()));
        self.text.extend(by.map(|by| SearchedColumn { field: NOTE_FIELD, by }));
        self
    }

    /// Parses that of an answer, in which a later release may have further fields.
    pub(super) fn of_answer<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Self>, D::Error> {
        #[derive(Deserialize)]
        struct Answered {
            schema_id: i32,
            #[serde(default)]
            vector: Vec<Column>,
            #[serde(default)]
            text: Vec<Column>,
        }
        #[derive(Deserialize)]
        struct Column {
            field: i32,
            by: String,
        }
        let known = |columns: Vec<Column>| {
            columns.into_iter().map(|Column { field, by }| SearchedColumn { field, by }).collect()
        };
        Ok(Option::deserialize(from)?.map(|Answered { schema_id, vector, text }| Self {
            schema_id,
            vector: known(vector),
            text: known(text),
        }))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::api::AnswerBody;

    #[test]
    fn only_an_answer_may_have_unknown_fields() {
        let reading =
            json!({"schema_id": 2, "new": 1, "text": [{"field": -1, "by": "window 7", "new": 1}]});
        let answer = json!({"hits": [], "skipped": [], "new": 1, "reading": reading}).to_string();
        let expected = Reading::of_schema(2).with_note(Note::Window, Some(7));
        assert_eq!(serde_json::from_str::<AnswerBody>(&answer).unwrap().reading, Some(expected));
        assert!(serde_json::from_value::<Reading>(reading).is_err());
    }
}
