# W35: of several PostgreSQL hosts, the last was used

**Found by** reading the source of `sqlx`. It was not tried with a standby.

**How it showed.** SQLAlchemy names a primary and its standbys as `?host=a&host=b`. lakepin took such a URI without a word, and connected to the last host alone. A standby there shows an old table and takes no commit.

**Cause.** `sqlx` keeps the last `host`, and ignores `target_session_attrs`.

**Fix.** Such a URI is refused, with the advice to give one host that leads to the primary. The other spellings of several hosts never connected.

**Test.** `bad_settings_are_refused_without_quoting_secrets` in `crates/lake/tests/lake/catalogs.rs`.
