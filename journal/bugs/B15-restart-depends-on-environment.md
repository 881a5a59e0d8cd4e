# B15: a cluster's restart command depended on the environment

**Found by** two model testers, at release 0.3.0.

**How it showed.** A child that was restarted by its `command` took the shell's own `LAKEPIN_TOKEN`, and lacked the cluster's `PG*` and `SSL_CERT_FILE`.

**Cause.** The settings file held only some variables, and cleared none.

**Fix.** It holds every variable of lakepin, the clouds, PostgreSQL, certificates and proxies, and says that it is complete. A child then drops all others of those kinds.

**Twins.** The demo clears the same set.

**Cost.** None.

**Tests.** `a_command_alone_restarts_a_child_and_children_end_with_the_parent` in `crates/lakepin/tests/commands/processes.rs`.
