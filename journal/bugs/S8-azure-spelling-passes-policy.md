# S8: on Azure, a location without the account passed the policy

**Found by** a model tester.

**How it showed.** A table at `abfss://lake/…` served the files of another team's at `abfss://lake@account…/…`.

**Cause.** The policy took them for two buckets, while the client filled in the process's own account.

**Fix.** Claims are compared without the account.

**Twins.** With `adls.endpoint`, any account's name led to the same files. That is closed too. Two names that a store itself gives one bucket, such as an S3 access point's alias, cannot be told from here.

**Cost.** Tables of two teams whose containers and folders have the same names in different accounts count as overlapping.

**Tests.** `no_spelling_of_an_azure_account_hides_a_neighbour` in `crates/lake/src/storage/scope.rs`.
