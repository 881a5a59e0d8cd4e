//! A query, in the terms of a request.

use lakepin_sandbox::mix;

/// A column of which only each value's best row counts.
#[derive(Clone, Copy)]
pub enum Distinct {
    Episode,
    Model,
    Class,
}

#[derive(Clone)]
pub struct CorpusQuery {
    pub values: Vec<f32>,
    /// The rows that it is to be like, if it was made of examples.
    pub like: Vec<usize>,
    pub unlike: Vec<usize>,
    /// Conditions in SQL, which must all hold.
    pub filter: Vec<String>,
    pub text: Option<String>,
    pub distinct: Option<Distinct>,
    pub limit: usize,
}

impl CorpusQuery {
    pub fn values(values: Vec<f32>) -> Self {
        let (like, unlike, filter) = Default::default();
        Self { values, like, unlike, filter, text: None, distinct: None, limit: mix::LIMIT }
    }

    pub fn filter(mut self, condition: impl ToString) -> Self {
        self.filter.push(condition.to_string());
        self
    }

    /// Four models, which have 40% of the episodes.
    pub fn four_models(self) -> Self {
        self.filter("model IN ('v2', 'v4', 'v5', 'v8')")
    }

    pub fn one_an_episode(self) -> Self {
        Self { distinct: Some(Distinct::Episode), ..self }
    }

    /// Takes on the filter and the words of a query of the reference mix.
    pub fn matching(self, other: &mix::MixQuery) -> Self {
        let text = other.text.first().map(ToString::to_string);
        other.filter.iter().fold(Self { text, ..self }, Self::filter)
    }

    /// Its examples, which are never hits.
    pub fn examples(&self) -> impl Iterator<Item = usize> {
        self.like.iter().chain(&self.unlike).copied()
    }
}
