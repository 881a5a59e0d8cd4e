//! Which flags a `LAKEPIN_*` variable may set.
//!
//! A variable outlives the command for which it was set. So it only says how to connect and how a
//! server runs, and never what a command asks or does. A flag has none unless a rule here gives it one.

use std::collections::BTreeSet;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

use crate::exit::{self, CodedFailure};
use crate::settings::variable_for;

/// The commands whose flags say only how a server runs.
const SERVERS: [&str; 3] = ["serve", "indexer", "cluster"];
/// The flags of other commands that say only how to connect.
const CONNECTIONS: [&str; 3] = ["url", "retries", "listen"];

/// Gives variables to the shared flags of `lakepin`, to its servers' and to those for connections.
pub fn with_variables(lakepin: Command) -> Command {
    let lakepin = lakepin.mut_args(|arg| with_variable(arg, true));
    lakepin.mut_subcommands(|command| {
        let is_server = SERVERS.contains(&command.get_name());
        of_command(command, is_server)
    })
}

fn of_command(command: Command, is_server: bool) -> Command {
    let command = command.mut_args(|arg| with_variable(arg, is_server));
    command.mut_subcommands(|below| of_command(below, false))
}

fn with_variable(arg: Arg, is_setting: bool) -> Arg {
    // A switch is how a user forces or deletes something, so none has a variable.
    let flag = arg.get_long().filter(|_| arg.get_action().takes_values());
    let variable = flag.filter(|flag| is_setting || CONNECTIONS.contains(flag)).map(variable_for);
    // Templates of container settings leave a variable empty where they mean it to be unset.
    match variable.filter(|name| std::env::var_os(name).is_none_or(|value| !value.is_empty())) {
        Some(variable) => arg.env(variable).hide_env_values(true),
        None => arg.env(None),
    }
}

/// Refuses a variable that is named after a flag of the `chosen` command, but does not set it. Whoever
/// set that variable may rely on it. `is_set` tells whether a variable has a value.
pub fn refuse_strays(
    lakepin: &Command,
    chosen: &ArgMatches,
    is_set: impl Fn(&str) -> bool,
) -> Result<(), CodedFailure> {
    let (mut command, mut matches) = (lakepin, chosen);
    while let Some((name, below)) = matches.subcommand() {
        (command, matches) = (command.find_subcommand(name).expect("it was parsed"), below);
    }
    // A server's variable, such as LAKEPIN_JOIN, is not meant for a query's flag of the same name.
    let mut settings = BTreeSet::new();
    for (_, arg) in flags_of(lakepin) {
        settings.extend(arg.get_env().map(|name| name.to_string_lossy()));
    }
    for arg in lakepin.get_arguments().chain(command.get_arguments()) {
        let Some(flag) = arg.get_long() else { continue };
        let variable = variable_for(flag);
        if !is_set(&variable) || settings.contains(&*variable) {
            continue;
        }
        if matches.value_source(arg.get_id().as_str()) != Some(ValueSource::CommandLine) {
            return Err(exit::usage(format!(
                "{variable} is set, but variables set only connections and servers, since they \
                 outlive the command that they were meant for. Unset it, and give --{flag} if you mean it"
            )));
        }
    }
    Ok(())
}

/// Every flag of `command` and of those below it, each with the words that lead to it.
fn flags_of(command: &Command) -> Vec<(Vec<&str>, &Arg)> {
    let own = command.get_arguments().filter(|arg| arg.get_long().is_some());
    let mut flags: Vec<_> = own.map(|arg| (Vec::new(), arg)).collect();
    for below in command.get_subcommands() {
        for (words, arg) in flags_of(below) {
            flags.push(([vec![below.get_name()], words].concat(), arg));
        }
    }
    flags
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cli::definition;

    /// What `refuse_strays` says of a `line` of arguments while one `variable` is set.
    fn refusal(lakepin: &Command, line: &[&str], variable: &str) -> Option<String> {
        let lenient = lakepin.clone().ignore_errors(true);
        let matches = lenient.get_matches_from([&["lakepin"], line].concat());
        refuse_strays(lakepin, &matches, |name| name == variable).err().map(|it| it.to_string())
    }

    #[test]
    fn every_flag_is_a_setting_or_refuses_its_variable() {
        let lakepin = definition();
        let (settings, others): (Vec<_>, Vec<_>) =
            flags_of(&lakepin).into_iter().partition(|(_, arg)| arg.get_env().is_some());
        for (words, arg) in &settings {
            let flag = arg.get_long().unwrap();
            let is_server = matches!(words[..], [] | ["serve" | "indexer" | "cluster"]);
            assert!(is_server || ["url", "retries", "listen"].contains(&flag), "{words:?} {flag}");
            assert!(arg.get_action().takes_values(), "{words:?} {flag}");
            assert_eq!(refusal(&lakepin, words, &variable_for(flag)), None);
        }
        assert!(others.len() > 100, "the walk has missed some commands");
        for (words, arg) in &others {
            let (flag, variable) = (arg.get_long().unwrap(), variable_for(arg.get_long().unwrap()));
            let is_a_servers = settings.iter().any(|(_, it)| it.get_long() == Some(flag));
            let is_refused = refusal(&lakepin, words, &variable).is_some_and(|message| {
                message.starts_with(&variable) && message.contains(&format!("--{flag}"))
            });
            assert_eq!(is_refused, !is_a_servers, "{words:?} {flag}");
        }
    }

    #[test]
    fn a_new_flag_gets_no_variable_even_if_it_asks_for_one() {
        let wipe = Arg::new("wipe").long("wipe").env("LAKEPIN_WIPE");
        let switch = wipe.clone().action(clap::ArgAction::SetTrue);
        let commands = [Command::new("new").arg(wipe), Command::new("serve").arg(switch)];
        let lakepin = with_variables(Command::new("lakepin").subcommands(commands));
        assert!(flags_of(&lakepin).iter().all(|(_, arg)| arg.get_env().is_none()));
        for command in ["new", "serve"] {
            assert!(refusal(&lakepin, &[command], "LAKEPIN_WIPE").is_some());
        }
    }

    #[test]
    fn a_variable_that_never_counted_is_no_obstacle() {
        let lakepin = definition();
        assert_eq!(refusal(&lakepin, &["serve"], "LAKEPIN_RELEASE"), None);
        assert_eq!(refusal(&lakepin, &["search", "a.b", "--text=x"], "LAKEPIN_TEXT"), None);
    }
}
