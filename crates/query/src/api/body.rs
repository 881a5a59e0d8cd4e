//! Reads a request's JSON, and names the field that is wrong.

use serde::de::DeserializeOwned;

use super::{ErrorCode, QueryError};

const LONGEST_CAUSE_BYTES: usize = 1000;

/// Windows tools start a file with one, and JSON's standard lets a reader ignore it.
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// The body is JSON whatever its `Content-Type`, so that a plain `curl -d` works.
pub fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, QueryError> {
    let body = without_byte_order_mark(body);
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(ErrorCode::BadRequest.because("the body is not a JSON object"));
    }
    serde_json::from_slice(body).map_err(|error| {
        let mut again = serde_json::Deserializer::from_slice(body);
        let cause = match serde_path_to_error::deserialize::<_, T>(&mut again) {
            Err(with_field) if error.is_data() => without_place(&with_field.to_string()),
            _ => format!("the body is not valid JSON: {error}"),
        };
        // It may quote a string of megabytes.
        ErrorCode::BadRequest.because(&cause[..cause.floor_char_boundary(LONGEST_CAUSE_BYTES)])
    })
}

/// The field's name says where it is. A line and a column mean nothing to whoever used a client.
fn without_place(cause: &str) -> String {
    let is_place = |rest: &str| rest.split(" column ").all(|it| it.parse::<u64>().is_ok());
    let parts = cause.rsplit_once(" at line ").filter(|(_, rest)| is_place(rest));
    parts.map_or(cause, |(before, _)| before).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::SearchRequest;

    #[test]
    fn a_bad_body_is_refused_with_its_cause() {
        for (body, cause) in [
            ("", "not a JSON object"),
            ("[]", "not a JSON object"),
            ("{} {}", "trailing"),
            (r#"{"limt": 1}"#, "unknown field `limt`"),
            (r#"{"vector": {"values": [1, "2"]}}"#, "vector.values[1]"),
        ] {
            let error = parse_body::<SearchRequest>(body.as_bytes()).unwrap_err();
            assert!(error.status() == 400 && error.message.contains(cause), "{error}");
        }
    }
}
