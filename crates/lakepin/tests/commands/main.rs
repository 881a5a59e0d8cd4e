//! The commands and routes, used from outside as a user would.

mod http;
mod lake;
mod processes;
mod shell;
