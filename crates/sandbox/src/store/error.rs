//! S3's errors and XML answers.

use std::io;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use quick_xml::escape::escape;

pub type Result<T> = std::result::Result<T, S3Error>;

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct S3Error {
    status: u16,
    code: &'static str,
    message: String,
}

impl S3Error {
    pub fn new(status: u16, code: &'static str) -> Self {
        Self { status, code, message: code.into() }
    }

    pub fn because(self, message: impl ToString) -> Self {
        Self { message: message.to_string(), ..self }
    }
}

impl From<io::Error> for S3Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            AlreadyExists | NotADirectory | IsADirectory => Self::new(400, "InvalidRequest")
                .because("a key cannot also be a folder of other keys here"),
            InvalidFilename => Self::new(400, "KeyTooLongError").because(error),
            _ => Self::new(500, "InternalError").because(error),
        }
    }
}

impl IntoResponse for S3Error {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("a three-digit status");
        let content = element("Code", self.code) + &element("Message", &self.message);
        (status, xml("Error", &content)).into_response()
    }
}

/// An element that holds only text.
pub fn element(name: &str, text: impl ToString) -> String {
    format!("<{name}>{}</{name}>", escape(text.to_string()))
}

/// A whole document, as a 200 answer.
pub fn xml(root: &str, content: &str) -> Response {
    let body = format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{root}>{content}</{root}>");
    ([(header::CONTENT_TYPE, "application/xml")], body).into_response()
}
