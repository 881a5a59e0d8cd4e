//! From arguments and variables to a command and its settings.

use std::ffi::OsString;

use anyhow::Context;
use clap::error::{ContextKind, ContextValue};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Args, CommandFactory, FromArgMatches};

use crate::commands::Command;
use crate::settings::{COMPLETE_VARIABLE, Settings, setting_variables};
use crate::variables::{refuse_strays, with_variables};

/// Reads the command line, and applies `--env-file` and `--working-dir`. Ends the process on a usage
/// error. Call it before any thread starts, since it may change the environment.
pub fn parse() -> anyhow::Result<(Command, Settings)> {
    let read = || parse_from(std::env::args_os().collect()).unwrap_or_else(|error| error.exit());
    let (mut command, mut settings, mut matches) = read();
    if let Some(file) = &settings.env_file {
        let unreadable =
            |cause| crate::exit::usage(format!("cannot read {}: {cause}", file.display()));
        let variables = crate::env_file::read(file).map_err(unreadable)?;
        if variables.iter().any(|(name, _)| name == COMPLETE_VARIABLE) {
            for (name, _) in setting_variables() {
                // SAFETY: no other thread runs yet.
                unsafe { std::env::remove_var(name) };
            }
        }
        for (name, value) in variables {
            // SAFETY: no other thread runs yet.
            unsafe { std::env::set_var(name, value) };
        }
        (command, settings, matches) = read();
    }
    let is_set = |name: &str| std::env::var_os(name).is_some_and(|value| !value.is_empty());
    refuse_strays(&definition(), &matches, is_set)?;
    if let Some(dir) = &settings.working_dir {
        std::env::set_current_dir(dir)
            .with_context(|| format!("cannot enter {}", dir.display()))?;
    }
    Ok((command, settings))
}

fn parse_from(words: Vec<OsString>) -> Result<(Command, Settings, ArgMatches), clap::Error> {
    let matches = definition().try_get_matches_from(words).map_err(without_secrets)?;
    let mut settings = Settings::from_arg_matches(&matches)?;
    settings.names_index_location =
        matches.value_source("index-location") == Some(ValueSource::CommandLine);
    Ok((Command::from_arg_matches(&matches)?, settings, matches))
}

/// A catalog property may be a secret, and so may the part of one that follows a comma.
fn without_secrets(mut error: clap::Error) -> clap::Error {
    let flag = error.get(ContextKind::InvalidArg).map(ToString::to_string);
    if flag.is_some_and(|flag| flag.starts_with("--catalog-property")) {
        error.insert(ContextKind::InvalidValue, ContextValue::String("[secret]".into()));
    }
    error
}

/// Every command and flag, with the variables of those that have one.
pub fn definition() -> clap::Command {
    with_variables(with_settings(Command::command()))
}

/// The catalog is optional here, since `search` needs none and `--env-file` may name it.
fn with_settings(command: clap::Command) -> clap::Command {
    let settings = Settings::augment_args(clap::Command::new("settings"))
        .mut_arg("catalog", |uri| uri.required(false).default_value("").hide_default_value(true));
    let shared =
        |arg: &Arg| arg.clone().global(true).help_heading("Shared options").display_order(999);
    command.args(settings.get_arguments().map(shared))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_definition_is_consistent() {
        definition().debug_assert();
    }

    #[test]
    fn a_malformed_property_is_not_shown() {
        let line = "lakepin doctor --catalog-property header.Key=a,hush".split(' ');
        let error = parse_from(line.map(OsString::from).collect()).err().unwrap().to_string();
        assert!(error.contains("expected KEY=VALUE") && !error.contains("hush"), "{error}");
    }

    #[test]
    fn shared_flags_stand_before_or_after_the_command() {
        for line in [
            "lakepin --catalog x --threads=2 index status a.b",
            "lakepin index --catalog x status a.b",
            "lakepin index status a.b --catalog x",
        ] {
            let (_, settings, _) =
                parse_from(line.split(' ').map(OsString::from).collect()).unwrap();
            assert_eq!(settings.catalog.uri, "x");
        }
    }
}
