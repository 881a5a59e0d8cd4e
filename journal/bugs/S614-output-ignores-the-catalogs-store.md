# S614: output ignores the catalogs store

**Found by** a model tester, in release 0.6.0.

**How it showed.** `--output s3://…` ignores a REST catalog's endpoint and encryption.

It is open.
