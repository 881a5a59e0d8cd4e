//! What a request gives an encoder to encode.

use base64::alphabet::STANDARD;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use base64::prelude::{BASE64_STANDARD, Engine};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::api::{ErrorCode, QueryError, VectorSearch};
use crate::limits::PROMPT_BYTES;

const BASE64_IN_ANY_PADDING: GeneralPurpose = GeneralPurpose::new(
    &STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// A sentence, or a picture in Base64.
#[derive(Clone, Copy)]
pub enum Input<'a> {
    Prompt(&'a str),
    Image(&'a str),
}

impl<'a> Input<'a> {
    /// A word and a black square, as an encoder takes them. Any model can encode one of the two.
    pub const PLAIN: [Self; 2] = [
        Self::Prompt("cup"),
        Self::Image(
            "data:image/png;base64,iVBORw0KGgoAAAANSUhEUgAAACAAAAAgCAIAAAD8GO2jAAAAGUlEQVR4\
             2u3BMQEAAADCoPVP7WENoAAAAG4MIAABITLN7AAAAABJRU5ErkJggg==",
        ),
    ];

    pub fn of(search: &'a VectorSearch) -> Option<Self> {
        search.prompt.as_deref().map(Self::Prompt).or(search.image.as_deref().map(Self::Image))
    }

    /// Its name in a request.
    pub fn part(self) -> &'static str {
        match self {
            Self::Prompt(_) => "vector.prompt",
            Self::Image(_) => "vector.image",
        }
    }

    pub fn is_small(self) -> bool {
        let (Self::Prompt(text) | Self::Image(text)) = self;
        text.len() <= PROMPT_BYTES
    }

    /// Stands for it, as an input to the encoder of the column `field`.
    pub fn digest(self, field: i32) -> u128 {
        let (kind, text) = match self {
            Self::Prompt(text) => (0, text),
            Self::Image(text) => (1, text),
        };
        xxh3_128_with_seed(text.as_bytes(), u64::from(field as u32) << 1 | kind)
    }

    /// The text that an encoder takes. Servers fetch a picture that is given as an address, so only
    /// what decodes to a picture is passed on.
    pub fn for_encoder(self) -> Result<String, QueryError> {
        let refused =
            |code: ErrorCode, cause: &str| code.because(format!("{}: {cause}", self.part()));
        match self {
            Self::Prompt(_) if !self.is_small() => {
                Err(refused(ErrorCode::TooLarge, &format!("at most {PROMPT_BYTES} bytes")))
            }
            Self::Prompt(text) if text.trim().is_empty() => {
                Err(refused(ErrorCode::BadRequest, "it is empty"))
            }
            Self::Prompt(text) => Ok(text.trim().to_owned()),
            Self::Image(text) => {
                data_address(text).map_err(|cause| refused(ErrorCode::BadRequest, cause))
            }
        }
    }
}

/// Takes Base64 as browsers and the `base64` command write it: as a `data:` address, or in lines.
fn data_address(text: &str) -> Result<String, &'static str> {
    let in_address =
        text.trim_start().strip_prefix("data:").and_then(|it| it.split_once(";base64,"));
    let digits: String =
        in_address.map_or(text, |(_, data)| data).split_ascii_whitespace().collect();
    let bytes = (BASE64_IN_ANY_PADDING.decode(digits))
        .map_err(|_| "give the bytes of a picture in Base64, not its name or address")?;
    let kind = (infer::get(&bytes).filter(|it| it.matcher_type() == infer::MatcherType::Image))
        .ok_or("these are not the bytes of a picture, such as a JPEG or PNG file")?;
    let mut address = format!("data:{};base64,", kind.mime_type());
    BASE64_STANDARD.encode_string(bytes, &mut address);
    Ok(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_picture_is_passed_on_however_it_was_written() {
        let plain = "iVBORw0KGgoAAAANSUhEUg==";
        let address = format!("data:image/png;base64,{plain}");
        let wrapped = "iVBORw0KGgoA\r\nAAANSUhEUg==\n";
        let mislabelled = format!(" data:application/octet-stream;base64,{plain}");
        for text in [plain, &address, wrapped, &mislabelled, plain.trim_end_matches('=')] {
            assert_eq!(data_address(text), Ok(address.clone()), "{text}");
        }
        for text in ["", "cup.png", "http://localhost/cup.png", "aGVsbG8=", "JVBERi0xLjQ="] {
            assert!(data_address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_digest_tells_columns_and_kinds_apart() {
        let (prompt, image) = (Input::Prompt("cup"), Input::Image("cup"));
        let others = [prompt.digest(2), image.digest(1), Input::Prompt("mug").digest(1)];
        assert!(!others.contains(&prompt.digest(1)));
    }
}
