# S19: a catalog's row filters and masks were ignored

**Found by** a model that read the REST specification of Iceberg 1.12.

**How it showed.** Under a required `model = 'v7'` and a mask on `notes`, a node returned other rows with clear notes.

**Cause.** The reply to a load may carry `read-restrictions`, and lakepin dropped the field. So does Java's client at commit f7ea01160a. By the specification there, a reader that knows the field must fail unless it applies all of it.

**Fix.** Such a load fails with the reason. What the specification calls no restriction passes: an empty object, an empty list of masks, and a filter that is null or the literal true. Any unknown kind is refused.

A failed load alone was not enough, since a running node takes that for an outage and goes on serving. It now forgets the table as it does a dropped one, which ends `exact` queries and cursors too. Server-side planning is treated alike.

**What it rests on.** A catalog that answers 304 says that its whole reply is unchanged. One that keeps its ETag when restrictions are added hides them from running processes until the table's next commit.

**Tests.** `tests/test_read_restrictions.py`.
