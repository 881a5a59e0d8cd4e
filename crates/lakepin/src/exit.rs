//! Exit codes, by what a script should do next.

use std::fmt::Display;
use std::io;
use std::process::ExitCode;

use lakepin_query::api::{ErrorCode, QueryError};

const FAILED: u8 = 1;
const WRONG_USAGE: u8 = 2;
const NOT_FOUND: u8 = 3;
const UNAUTHORIZED: u8 = 4;
const WORTH_A_RETRY: u8 = 5;
const PARTIAL: u8 = 6;
const CHECK_FAILED: u8 = 7;

/// A failure with an exit code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct CodedFailure {
    code: u8,
    message: String,
}

/// The arguments are wrong.
pub fn usage(message: impl Display) -> CodedFailure {
    CodedFailure { code: WRONG_USAGE, message: message.to_string() }
}

/// The answer was written, but it is not whole.
pub fn partial(message: impl Display) -> CodedFailure {
    CodedFailure { code: PARTIAL, message: message.to_string() }
}

/// What the arguments name does not exist.
pub fn not_found(message: impl Display) -> CodedFailure {
    CodedFailure { code: NOT_FOUND, message: message.to_string() }
}

/// The checks ran, and found something wrong.
pub fn check_failed(message: impl Display) -> CodedFailure {
    CodedFailure { code: CHECK_FAILED, message: message.to_string() }
}

/// Prints `error` and returns its code.
pub fn report(error: &anyhow::Error) -> ExitCode {
    // A reader such as `head` has seen enough.
    if error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    eprintln!("error: {error:#}");
    code_of(error).into()
}

pub fn is_worth_a_retry(error: &anyhow::Error) -> bool {
    code_of(error) == WORTH_A_RETRY
}

fn code_of(error: &anyhow::Error) -> u8 {
    let of_cause = |cause: &(dyn std::error::Error + 'static)| {
        (cause.downcast_ref().map(of_query))
            .or_else(|| cause.downcast_ref().map(of_lake))
            .or_else(|| cause.downcast_ref().map(of_version))
            .or_else(|| cause.is::<reqwest::Error>().then_some(WORTH_A_RETRY))
    };
    let own = error.downcast_ref::<CodedFailure>().map(|failure| failure.code);
    own.or_else(|| error.chain().find_map(of_cause)).unwrap_or(FAILED)
}

fn of_query(error: &QueryError) -> u8 {
    use ErrorCode::*;
    match error.code {
        BadRequest | TooLarge => WRONG_USAGE,
        NotFound | SnapshotAbandoned | SnapshotExpired => NOT_FOUND,
        Unauthorized | Forbidden => UNAUTHORIZED,
        Internal | Cancelled | TypeMismatch | CorruptFile | ArchivedFile | EncoderMisconfigured => {
            FAILED
        }
        Overloaded | IndexBehind | CatalogUnavailable | IdentityUnavailable | StoreUnavailable
        | EncoderUnavailable | NodeUnavailable | DeadlineExceeded => WORTH_A_RETRY,
    }
}

fn of_lake(error: &lakepin_lake::Error) -> u8 {
    match error {
        lakepin_lake::Error::Config(_) => WRONG_USAGE,
        lakepin_lake::Error::NoSuchTable(_) => NOT_FOUND,
        error if error.is_transient() => WORTH_A_RETRY,
        _ => FAILED,
    }
}

fn of_version(error: &lakepin_version::Error) -> u8 {
    use lakepin_version::Error::*;
    match error {
        Lake(error) => of_lake(error),
        Invalid(_) | AlreadyIndexed(_) | Undecided(_) => WRONG_USAGE,
        NotIndexed(_) | NoSuchSnapshot(_) => NOT_FOUND,
        _ => FAILED,
    }
}
