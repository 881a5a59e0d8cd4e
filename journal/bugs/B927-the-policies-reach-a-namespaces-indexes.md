# B927: the example policies reach all of a namespace's indexes

**Found by** a model tester, at 79f52bf0, on MinIO.

**How it showed.** The manual said that the roles of `deploy/policies` reach the table and its index. They also reached the index of a neighbour whose data they may not read.

**Cause.** A namespace's tables share one `_lakepin`, with one registry, and an index's folder is named by an id that is not known when the policy is written.

**Fix.** The manual says so, and that `--index-location` sets a table apart. The policies are unchanged.
