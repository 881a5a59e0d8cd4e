//! The vector that an encoder made of a prompt or a picture.
//!
//! An encoder may be replaced, and need not give the same numbers twice. So the vector travels in
//! cursors and readings, and only a query's first page asks for it.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};

/// What an encoder answered.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Encoded {
    /// A digest of the prompt or picture, and of the column that it was for.
    pub(crate) input: u128,
    pub(crate) values: Vec<f32>,
    pub(crate) model: String,
}

impl Encoded {
    /// Reads what [`fmt::Display`] wrote.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (input, rest) = text.split_once(' ')?;
        let (values, model) = rest.split_once(' ')?;
        let bytes = BASE64_STANDARD.decode(values).ok()?;
        Some(Self {
            input: u128::from_str_radix(input, 16).ok()?,
            values: bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect(),
            model: model.to_owned(),
        })
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes: Vec<u8> = self.values.iter().flat_map(|value| value.to_le_bytes()).collect();
        write!(f, "{:x} {} {}", self.input, BASE64_STANDARD.encode(bytes), self.model)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_keeps_every_bit_and_the_models_whole_name() {
        let values = vec![0.1, -1e-40, f32::MAX];
        let encoded = Encoded { input: u128::MAX - 7, values, model: "a model, v2".into() };
        assert_eq!(Encoded::parse(&encoded.to_string()), Some(encoded));
        assert_eq!(Encoded::parse("7 ??? model"), None);
    }
}
