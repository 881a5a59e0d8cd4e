//! Reads a JSON document one value at a time, so that known stretches of it can be passed over.

use serde::Deserialize;

/// What is left of the document. After a `None` it is of no further use.
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    /// What is left from the next token on.
    pub fn rest(&mut self) -> &'a [u8] {
        self.0 = self.0.trim_ascii_start();
        self.0
    }

    /// Passes over `token`, if that comes next.
    pub fn takes(&mut self, token: &str) -> bool {
        self.rest().strip_prefix(token.as_bytes()).inspect(|rest| self.0 = rest).is_some()
    }

    pub fn expect(&mut self, token: &str) -> Option<()> {
        self.takes(token).then_some(())
    }

    pub fn value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let mut values = serde_json::Deserializer::from_slice(self.0).into_iter();
        let value = values.next()?.ok()?;
        self.0 = &self.0[values.byte_offset()..];
        Some(value)
    }

    /// Calls `read` until the array or object that has been opened ends with `closing`. Each call
    /// takes one member or more.
    pub fn members(
        &mut self,
        closing: &str,
        mut read: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        if self.takes(closing) {
            return Some(());
        }
        loop {
            read(self)?;
            if !self.takes(",") {
                return self.expect(closing);
            }
        }
    }
}
