# S7: secrets reached logs and query clients

**Found by** a model tester, who marked every secret and broke each service in six ways.

**How it showed.** `sslpassword` was logged. A password in `s3.endpoint` was in errors that queries got. The usage error for a property with a comma showed the rest of its value.

**Cause.** Libraries echo what they are given: `sqlx` a parameter that it ignores, `object_store` the URL of a request, and `clap` a bad value.

**Fix.** They are no longer given it. An endpoint loses its `user:password@`, which no store's client sent anyway, and the value in that usage error is replaced.
The parameters of a PostgreSQL URI were dealt with in the rewrite for L2.

**Twins.** Google's and Azure's endpoints, and Azure's sign-in host, had the same fault. An endpoint with a pasted signature never worked, and is now refused without an echo.

**Cost.** None.

**Tests.** `no_error_shows_a_secret_in_an_endpoint` in `crates/lake/tests/lake/other_clouds.rs`, and `a_malformed_property_is_not_shown` in `crates/lakepin/src/cli.rs`.
`test_no_parameter_of_a_catalogs_uri_is_logged` is in `tests/test_credentials.py`.
