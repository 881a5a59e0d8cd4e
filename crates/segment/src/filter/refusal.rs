//! How a filter is refused.

/// Why a filter or a column's name is refused. The message names the part and the remedy.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FilterError(pub String);

impl FilterError {
    /// That of a filter for which nobody waits any longer.
    pub fn stopped(cause: lakepin_blocks::Error) -> Self {
        Self(cause.to_string())
    }
}

/// Counts one part of a filter as work. It fails once nobody waits for the filter any longer.
pub fn go_on() -> Result<(), FilterError> {
    lakepin_blocks::go_on(lakepin_blocks::ITEM_STEPS).map_err(FilterError::stopped)
}

/// The start of what a user wrote, short enough for a message.
pub fn excerpt(text: impl std::fmt::Display) -> String {
    const MAX_CHARS: usize = 120;
    let text = text.to_string();
    match text.char_indices().nth(MAX_CHARS) {
        Some((cut, _)) => format!("{}…", &text[..cut]),
        None => text,
    }
}
