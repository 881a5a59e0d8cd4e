# W227: a variable changed a query or a definition

**Found by** a model that tried release 0.5.0 as a new user.

**How it showed.** With `LAKEPIN_FILTER=reviewed` set for searching, `index alter --add-filter site` removed every other filter column. With `LAKEPIN_TEXT=notes` set for indexing, each search silently needed the word "notes".

**Cause.** One function gave every flag of every command a variable, by the flag's name alone. A variable outlives the command for which it was set, and two commands mean different things by `--filter`. [L16](L16-stray-variable-turns-flag-on.md) had the same cause, and its fix only checked the value.

**Options.**

| Option | Why not |
|---|---|
| Put the command into the name, as in `LAKEPIN_SEARCH_FILTER` | A forgotten variable still changes every search, and `LAKEPIN_INDEX_DROP_PURGE` still deletes |
| List the dangerous flags | The next flag is dangerous until someone lists it |
| Ignore the old variables | A script that sets `LAKEPIN_FILTER` would get all rows without a word |
| Refuse every unknown `LAKEPIN_*` | Kubernetes sets such names for a service called `lakepin`, and users have their own, such as `LAKEPIN_RELEASE` |

**Fix.** A flag has no variable unless `variables.rs` gives it one. The shared flags have one, and so do those of `serve`, `indexer` and `cluster`, and `--url`, `--retries` and `--listen`. No switch has one, and an `env` in a flag's own declaration is dropped.
A command refuses a variable that is named after one of its other flags, unless the flag is given too. Those are exactly the cases in which the variable used to count.

**Twins.** `LAKEPIN_FORCE`, `LAKEPIN_PURGE`, `LAKEPIN_DELETE`, `LAKEPIN_RELEASE`, `LAKEPIN_UNWITNESSED`, `LAKEPIN_CANCEL`, `LAKEPIN_KEEP`, `LAKEPIN_OUTPUT` and `LAKEPIN_SNAPSHOT` are among those that went. Lines of an `--env-file` follow the same rule. Python only ever read variables for its connection.

**Tests.** `every_flag_is_a_setting_or_refuses_its_variable` walks all commands' flags, so it covers those that are added later. `test_a_variable_that_would_change_a_command_is_refused` in `tests/test_own_table.py` runs the program.
